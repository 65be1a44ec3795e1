# A withdrawal behind a payment stopped the wallet, and statements lacked ids

**Found by** model testers, on real processes. With both in the newest snapshot, every member was "behind the journal", after a close for ever. A reader that kept up got its own payments with no `id`.

**Cause.** The verifier wanted a later snapshot than the last link's, though that link may have others behind it. A statement looked only at ended ids, and can be ahead of the engine.

**Fix.** The same snapshot will do. A statement also looks at pending ids.

**Cost.** None.

**Test.** `a_withdrawal_behind_a_payment_in_the_newest_snapshot_is_read_and_named`.
