# A standby's `init` was refused after a move that had passed

**Found by** a model tester, on real processes. The head had an asset that the firm had never held or read, and the runbook's step for the standby failed.

**Cause.** `init` has no balances, so it wants a reader for every asset and sub-account. The move wants one only where there is money.

**Fix.** `init` leaves out that one check for an account that a move has marked for this head. A move places its mark only after it has passed the check.

**Cost.** None, as `init` reads the marks anyway.

**Test.** `a_standby_follows_a_move_though_nobody_has_read_an_empty_sub_account`.
