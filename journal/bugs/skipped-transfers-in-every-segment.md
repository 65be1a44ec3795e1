# The log grew with the skipped transfers

**Found by** the simulator's soak, whose peak of log and checkpoints rose from 80 KB to 104 KB over five laps with no burst.

**Cause.** Every segment's opening repeated the skipped transfers that the log carries, up to 1 MiB, whatever the segment's size. In the soak they grew to a quarter
of each segment. With `history_mib = 16` they can be half of the log.

**Fix.** Where they would take over a sixteenth of a segment, they go to one file, written only when they have changed, and the opening names it. The default size never does that.

Leaving out those that are filed was rejected: the nodes of a group compare the list, and tell from its length whether to copy files. Counting the copies against the
way back to an older checkpoint was too, as that would be lost on a busy head.

**Tests.** `carried::segments_do_not_each_repeat_a_long_list_and_every_start_finds_it` in `crates/store`, and the soak, unchanged.
