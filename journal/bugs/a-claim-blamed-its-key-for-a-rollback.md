# After a rollback, `claim --lists` said to fund a key that had enough

**Found by** a model tester, on real processes.

**How it showed.** A rollback erased a close and the payout of its list. The command ended at once, and asked for money.

**Cause.** With the list's snapshot gone there was nothing to offer, and that was taken for a lack of fees.

**Fix.** While none of its lists waits on the ledger, it waits for their snapshot. If that is still gone once the replacement is final, it says so.

**Test.** `a_claim_outlasts_a_rollback_of_its_lists_snapshot_or_says_that_it_is_gone`.
