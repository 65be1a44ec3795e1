# A restored backup paid a refused transfer

**Found by** a model tester, on real processes, by two routes.

**Cause.** The backup had it as `pending`, and a start offers all of those again.

**Fix.** A restored chunk is dropped if a fetched round has run it, if a checkpoint is fetched over a log that was not blank, or if the log is in doubt and one of its last 64 rounds has it.

**Test.** `nor_does_a_backup_from_when_it_was_pending` and `nor_does_a_copy_that_has_the_very_round_that_skipped_it`.

**A wrong guess.** We first dropped all of them whenever the node was behind. The simulator showed that this loses transfers that became `pending` after the loss.

**Still open.** A snapshot that is [not seen to be a copy](close-from-a-backup.md), and whose own log has the certified round that skipped the transfer.
