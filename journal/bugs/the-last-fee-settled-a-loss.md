# A guard kept its last fee for `Settle`, though a contest would have gained more

**Found by** a model, reading the code. A test of the guard then showed it.

**How it showed.** A key had two fees, and paid one for a contest. A certificate that gained more than a fee then came in time, and the guard settled without it.

**Cause.** Only the first contest with a member's own certificate could take the last fee. But `Settle` has no deadline, and anyone can pay for it.

**Fix.** From 14 blocks before the end, so can any contest that gains more coin than the fee, or [any of another asset](a-rollback-erased-a-small-gain.md). A watchtower does not know its member, and goes by any member's gain.

**Option not taken.** Spending it at once would waste it if a better certificate follows.

**Cost.** The settlement then waits until somebody pays one fee. The status and `exit` ask for that.

**Test.** `the_fee_for_settle_goes_to_a_later_contest_only_if_that_gains_more`, which fails without the fix.
