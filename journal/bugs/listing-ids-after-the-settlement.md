# The list skipped ids that failed after the settlement

**Found by** a model tester: a reader who went on from `next` saw 4 of 30.

**Cause.** They all had one place, and so sorted by hash. **Fix.** Each takes the next place, and that count is durable before a list can show it. Those places are each wallet's own.

**Test.** `a_reader_of_the_list_sees_each_id_that_fails_after_the_settlement`.
