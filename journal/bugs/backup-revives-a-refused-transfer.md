# A restored backup paid a refused transfer

**Found by** a model tester, on real processes, by two routes.

**Cause.** The backup had it as `pending`, and a start offers all of those again.

**Fix.** A restored chunk is dropped if a fetched round has run it, or if a checkpoint is fetched over a log that was not blank.
If the log's own round has skipped one of its transfers, [that round is its outcome](pending-dropped-from-a-sound-folder.md), copy or not.

**Test.** `nor_does_a_backup_from_when_it_was_pending` and `nor_does_a_copy_that_has_the_very_round_that_skipped_it`.

**A wrong guess.** We first dropped all of them whenever the node was behind. The simulator showed that this loses transfers that became `pending` after the loss.
