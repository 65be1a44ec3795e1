# A false snapshot number made a withdrawal final

**Found by** a model tester, on real processes.

**How it showed.** A member said that a repeated withdrawal was saved in snapshot 1. An old header on the ledger then seemed to count it.

**Cause.** The command checked the receipt, and kept the answer's snapshot number.

**Fix.** The two must be the same.

**Cost.** None.

**Test.** `a_payments_snapshot_is_that_of_its_receipt`, which failed before the fix.
