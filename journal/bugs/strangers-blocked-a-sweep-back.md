# Strangers blocked a sweep back

**Found by** a model tester, on real processes.

**How it showed.** 64 strangers swept to a replaced address. The owner's sweep back then counted for nothing, and cancellations there stayed `pending`.

**Cause.** The journal kept the first 64 such sweeps from anyone, and one for each snapshot.

**Fix.** Addresses that the wallet knows have room for 64 more, and sweeps in one snapshot are kept apart.

**Still open.** Behind such a crowd, the sweep back of an address that the wallet does not know yet is dropped. Verdicts after it hold their ids only until the strangers are disowned, and listing the sender does not bring the sweep back.
Keeping all would let strangers fill the journal. Reading that feed again at each new `former` would mend it while history lasts, and was not built. It is a known issue.

**Tests.** `strangers_leave_room_for_a_sweep_back`, and `a_cancelled_id_is_not_paid_although_a_crowd_hid_the_sweep_back`, which is expected to fail.

A model tester then filled the added room too, with strangers that the wallet reads because they had swept in early. Listed senders now have room beyond theirs. `strangers_that_the_wallet_reads_leave_room_for_a_sweep_back` failed first.
