# Copies of a revocation filled the queue for one fee

**Found by** a model tester of our own fix, on real processes. A stranger offered 8,192 paid copies of one revocation before each block. One was mined, the rest were dropped unpaid, and nobody else's routine work got in.

**Cause.** Spare copies of an operation must pay if the queue has turned someone away. A copy of a revocation could not, because the check of its money also checked its key entry, which the first copy had spent.

**Fix.** The two checks are apart. A spare copy pays its fee, and revokes nothing.

**Test.** `copies_of_a_revocation_that_fill_the_queue_all_pay`, written with the fix.
