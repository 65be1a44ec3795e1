# Dead approvals kept deposits out of an idle head

**Found by** a model tester, on real processes: after 128 deposits had missed their deadline, the next was refunded.

**Cause.** Approvals leave the list only in a later round, and a proposal that had been made before started none.

**Fix.** While a deposit that all proposed finds no room, each final block starts a round. Dropping approvals early would have changed how logged rounds replay.

**Test.** `dead_approvals_keep_no_deposit_out_of_an_idle_head`.
