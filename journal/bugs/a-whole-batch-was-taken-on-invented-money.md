# A whole batch was taken on invented money

**Found by** a model tester, on real processes.

**How it showed.** Another firm's member added one entry to a listing. The wallet took a batch that was not covered, paid its order in euros, and failed its order in coins.

**Cause.** A listing that shows enough was believed, since the head refuses a false one. For a batch that refusal comes too late.

**Fix.** Unless the firm's own member gave the listing, a batch counts only money that the wallet's own saved transfers have made. It merges entries until that is enough. While a batch is pending, other orders must also leave it proven money.

**Options and wrong guesses.** Asking every member and taking the poorest listing would let a liar refuse any batch.

**Cost.** At another firm's member, a whole batch may take one more round, and one merge for each address.

**Test.** `a_batch_is_not_taken_on_money_that_a_member_invents`.
