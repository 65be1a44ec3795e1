# An upgrade dropped a `pending` transfer

**Found by** a model tester, on real processes. It was caused by [an earlier fix](backup-revives-a-refused-transfer.md).

**How it showed.** After an upgrade from 0.6.0, a move of the folder or `cp -al`, a `pending` resend was never offered again. One in an open round looked up as `stalled`, and after a close as `history_gone`.

**Cause.** A folder that might be a copy dropped each `pending` chunk that was in one of its last 64 rounds. That took in open rounds, and earlier submissions of the same bytes.
It also missed a volume's snapshot, which nothing shows to be a copy: that one offered a refused transfer again.

**Fix.** No rule asks any more whether the folder is a copy. A chunk that the log's own round has run, with a skip, stays `pending` and is not offered again. It ends when that round is saved, as it would have with no restart.
That is right on the node's own disk and on any backup of it. Only rounds count that were unsaved when the chunk was logged.
It waits until every peer has been heard, since one may hand back a later parcel with the same chunk, which is then offered again after all.

**Cost.** Such a start reads up to 128 rounds once more, and makes its links anew. A transfer that came before its parent is now `refused` after a restart too, where the second offer used to save it.

**Another route.** The tester also lost a transfer that became `pending` on a restored disk, by one more restart before a checkpoint was fetched. The log now knows which chunks came after its doubt, and before its next save, and those are never dropped. We first ended that at the doubt's end, which a second tester showed to be too early with a watchtower.
A volume's snapshot with `origin` left in place has no such doubt, and [needed another sign](when-it-became-pending.md).

**Test.** Four in `crates/sim/tests/sim/refusals.rs`, from `nor_does_a_copy_that_has_the_very_round_that_skipped_it` on, which all failed before.
