# A payout was dated by the last snapshot

**Found by** a model tester, on real processes. A head's last snapshot was in January, and it settled in February. From the object store's folder, February's statement opened on 0 and had no payout.

**Cause.** It came with our own `paid_out` line. Nodes stored no time of settlement, and an unknown time became the last snapshot's.

**Fix.** Nodes write `settled-ms.json` to the store. An archive that lacks it asks `--ledger`. With neither, a statement by date or in camt.053 is refused, and any other shows no time.

The same reader had another default. An archive that starts late knows no offer from before its start, and so closed on too little. It now refuses a period that includes the settlement, and names the snapshot to end at.

**Tests.** `a_payout_whose_time_is_unknown_is_not_dated_by_the_last_snapshot`, and the store's settlement in `history/ends.rs`. Both were written with the fix.
