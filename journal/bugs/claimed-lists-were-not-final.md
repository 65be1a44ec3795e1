# A second `claim --lists` ended before the payout was final

**Found by** a model tester, on real processes. A claim was interrupted once its `Payout` was in a block. The next run said at once that nothing was unpaid, and a rollback of three blocks then left the payees with nothing.

**Cause.** It waited for finality only if some list waited at the tip. Pages had the same bug, and their fix was not carried over.

**Fix.** It also waits if the ledger's final state has an unpaid list that the tip lacks, and pays again any list that comes back.

**Cost:** such a run takes up to 11 blocks.

**Test:** `a_claim_that_is_run_again_ends_only_once_its_lists_are_paid_for_good`.
