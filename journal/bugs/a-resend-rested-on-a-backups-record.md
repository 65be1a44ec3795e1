# A `pending` resend was dropped with the backup's copy of it

**Found by** a model developer, who suspected a kill between two records. The simulator showed that any restart before the node had caught up would do, and so did real processes.

**Cause.** A resend joined the restored copy, and was told `pending` on the strength of that record. Only memory knew of the resend. The next process dropped the copy as outdated.

**Fix.** While a node catches up on a doubted log, a resend of what that log had is a new submission, with its own record. Later resends join that one.

| Option | Verdict |
|---|---|
| Do so at every start | Each election in a stall would add a copy of every waiting transfer. |
| Keep the restored chunk | Its other transfers may have been refused. |

**Cost.** Such a transfer is in the lane twice, and a round skips the second. At first both counted against the limit, and a model tester saw resends refused at half of it after an upgrade.
Now the older copy does not count, up to the limit once more: `a_resend_after_a_move_counts_once_against_the_limit`. The status still shows both.

**Test.** `a_resend_of_what_a_backup_has_as_pending_outlasts_restarts`.

**Still open.** A volume's snapshot that keeps `origin` is in no doubt: `a_resend_of_what_a_volumes_snapshot_has_as_pending_outlasts_a_restart` is expected to fail.
