# A true settlement let a member end a statement anywhere

**Found by** a model tester, on real processes.

**How it showed.** After a settlement, a member named an early snapshot as its last. `statement --to DATE --ledger` closed on 5 in place of 5,005, and had no payout.

**Cause.** The command checked that the head had settled, and threw away the snapshot on which it had. So "settled on 9" proved "nothing comes after 6".
Going through every field that a statement reads showed the same slip with no `--to`, where the member's answer to `/v1/barrier` was the end.

**Fix.** The member's last snapshot must be the settlement's. With no `--to`, another firm's member must prove its history whole up to the time of the call, just as for a date: by a later header, every member's signed word, or the settlement.

**Cost.** With no `--to` and no `--own-member`, a reader whose clock is over 10 s ahead of the ledger's gets an error, and must name a snapshot. One whose clock is behind has that much less proven.

**Left as it is.** `archive save` stops where the member says that an open head ends. An archive claims nothing about what follows it, and a statement from it refuses any later date.

**Test.** `a_member_cannot_cut_a_statement_short`, which failed before.
