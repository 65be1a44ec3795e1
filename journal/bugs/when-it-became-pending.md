# A move dropped a `pending` transfer, and a volume's snapshot paid a refused one

**Found by** model testers and developers, as what [an earlier fix](early-backup-pays-a-refused-transfer.md) left open. The move was that fix's own regression.

**Cause.** A node that fetches a checkpoint must guess whether the rounds behind it ran its `pending` chunks. It went by whether its folder looked like a copy. A moved folder does and is none, and a volume's snapshot is one and does not.

**A wrong guess.** We had written that the folder is the same in both cases, so one must go wrong. But the head is not the same. No round is certified without this member, so on the true disk the best certificate is older than the chunk. After a restore it is newer.

**Fix.** A chunk that becomes `pending` before its member has caught up is logged with the ledger's final height and the time. If both are later than the header's, it is kept. If both are earlier, it is dropped. Otherwise the folder decides, as before.

| Option | Verdict |
|---|---|
| The height alone | A slow member holds a header's height back by up to 10 blocks, and a slow URL the node's. |
| The time alone | Clocks are set back, and a new machine may have none. |
| The member's own seal, which no liar can shift | It comes only after the checkpoint, so the choice would have to outlast a restart. A liar gains nothing here: it has seen the refused transfer, and can send it itself. |

**Cost.** A new kind of record, with 48 bytes for each such chunk until the next save. If an old process with the same key goes on saving while its successor is cut off, and that one restarts, it drops what it had called `pending`. It cannot be told from the snapshot's case, and a resend mends it.

**Tests.** `what_became_pending_on_an_empty_disk_outlasts_a_move`, `what_became_pending_on_a_volumes_snapshot_outlasts_a_restart` and `a_volumes_snapshot_from_before_it_caught_up_pays_no_refused_transfer` were expected to fail.

**Still open.** The folder still decides if the node had no view of the ledger, its clock was wrong, or no block came between. So it does for chunks that an earlier release logged.
`what_became_pending_with_no_ledger_in_sight_outlasts_a_move` and `a_volumes_snapshot_from_a_time_with_no_ledger_pays_no_refused_transfer` are expected to fail.
