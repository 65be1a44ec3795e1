# A cursor skipped the ids that the other wallet had failed

**Found by** a model tester, reading the code. A test then showed it on real processes: a reader of `GET /v1/payments` that changed wallets after a settlement missed failed ids, with no error.

**Cause.** No book has the ids that fail after a settlement, so [each journal gives them places of its own](listing-ids-after-the-settlement.md). A cursor took one journal's place to another, or to an older copy of the same.

**Fix.** Past the settlement, a cursor has a hash of all such ids that it has had, one for each journal. A wallet goes on from the one that it knows. If it knows none, it answers 409 with a `resume_from`, once, as ids may come twice from then on.

**Options.** The journal's id would not tell a restored backup from the original. With a single hash, a reader behind a balancer would be sent back at every change of wallet, and might never finish.

**Cost.** 18 characters in a cursor for each journal, and about 100 bytes of memory for each id that fails after a settlement. A cursor of 0.8.0 has no hash, and is taken as it is.

**Test.** `a_reader_that_goes_to_and_fro_between_two_wallets_sees_what_each_has_failed`, which failed before.
