# A resent batch never got past its rate limit

**Found by** a model tester. **Cause.** Each sending spent the allowance on the first orders, which had ended.

**Fix.** When the allowance is short, it goes to the orders that are new, and the others pass. Within the limit nothing more is looked up.

**Test.** `a_batch_that_is_sent_again_gets_past_its_rate_limit`.
