# With `keep_days`, history started after the final snapshot

**Found by** a model tester, on real processes.

**How it showed.** A quiet head settled on snapshot 9, and history had expired below 40. The node was `settled`, but gave no statement or feed, and its store had only undone rounds. A restart mended it.

**Cause.** [An earlier fix](the-final-state-expired.md) took the limit back only if the final state needed history. Here the log led to that state, so the limit stayed above the head's end.

**Fix.** Undone parts no longer set the limit, and a limit above the final snapshot is taken back. That is the state that a restart gave.

We weighed taking it back only as far as the final snapshot. A restart would then find another limit, and a stored part that spans that snapshot would never be replaced.

**Cost.** Such a node may fill in all of the head's history again, and keeps it for `keep_days` more.

**Test.** `a_limit_that_had_passed_the_final_snapshot_is_taken_back_with_no_restart`.
