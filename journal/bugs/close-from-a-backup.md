# A node on a backup closed on the backup's snapshot

**Found by** a model tester, on real processes, and by a second one after the first fix.

**Cause.** A backup looks like a log whose process was killed. Its open rounds counted as waiting work.

**Fix.** The file `origin` has the inode and birth time of the folder and of its `identity`, so a copy is in doubt, also one of hard links. So is a folder whose newest log file was written back with its old date. A volume's snapshot keeps all of that. So until a lone node has heard its peers, only a client's transfer begins a count, and the runbook has the operator delete `origin`.

**Test.** `origin.rs`'s own, and `the_open_rounds_of_a_backup_that_nothing_gives_away_start_no_close`.

**Still open.** Such a snapshot with `origin` left in place, a waiting transfer, and a peer away for the stall limit. Its bytes and dates are those of a crashed node, which must close. No rule can tell them apart.
A counter outside the volume goes back with a snapshot of the whole machine, and one on the ledger would cost a fee for each save.
