# A mate's tip was not bounded

Found by a model developer, in the simulator: seed 1601 of the made-up messages ended a node with an overflow.

**Cause.** A mate's report has its view of the ledger's tip, which the countdown adds to. It was missing from the numbers that are bounded on arrival, as were those in the record of a stall.

**Fix.** Both are bounded. **Cost.** None.

**Test.** `a_tip_or_a_stall_that_would_overflow_is_refused`, written with the fix.
