# After a settlement on an old kit, a sound node gave up all its history

**Found by** a model tester, on real processes.

**How it showed.** The head settled on snapshot 4 while the nodes were down. They came back, said that snapshots 5 to 129 were lost, and from then on that history started at 130. No member gave a statement or a feed.

**Cause.** Parts above the final snapshot are set aside, but the log kept some later rounds. Those between counted as a hole. Nobody had them, so history was said to start after it.

**Fix.** Once the head has settled, no later round counts as held, so holes end with the final snapshot. A start of history that lies above it is ignored, which also mends a folder that has one.

**Tests.** `rounds_that_a_settlement_has_undone_are_no_hole` and `history_does_not_start_after_the_final_snapshot`.
