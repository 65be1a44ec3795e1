# The status miscounted missing snapshots

**Found by** a model tester, on real processes, and by a model developer, reading the code. Both came with [history-called-whole-too-soon.md](history-called-whole-too-soon.md).

**How it showed.** A node that had settled on an old kit said for good that it was filling in 311 snapshots. And while the disk took over a second to measure, the count was old:
all snapshots if there had been no measurement yet, and none if a state had been fetched since the last.

**Cause.** The count went up to the member's best certificate, which a settlement may have undone. And it came with the measurement of free space, which can hang, and is taken before the member is asked.

**Fix.** The count needs no disk, so it is taken apart from the rest, after the member has answered. After a settlement it is just the holes, which end with the final snapshot.

**A follower on a slow disk.** The same tester then showed a rebuilt follower that said 0 for seconds. Its `saved` runs ahead of its own disk, and a state that was fetched under 64 rounds ahead was not counted.
`saved` now has no say. All that the disk lacks counts if a checkpoint lies past it, or if it has got nothing since the start. Otherwise a lag of up to 64 rounds does not count, or a busy node would never show 0.
The tester saw slack meanwhile. That is right while two other nodes have the history.

**Tests.** `a_followers_disk_is_not_called_whole_because_its_group_has_saved`, `snapshots_that_a_settlement_has_undone_are_not_missing` and `missing_snapshots_are_counted_rightly_while_the_disk_cannot_be_measured`.
