# A stay ended a node whose files had a mistake

**Found by** a model tester of the operator's tools. No release had the bug.

**What happened.** A running node ignores a mistake in its files. But it enters a new life by starting itself again, and that start failed. The head stalled, and the firm was unguarded in the new life.

**The fix.** The node first checks that it could start, as it does for an upgrade's switch. Until then it runs on, guards the new life, and logs the mistake. It looks again every second.
A check at the order would not do, as a whole window passes between that and the restart.

**Cost.** A stay's restart reads the node's files once more.

**Test.** `a_node_whose_file_has_a_mistake_runs_on_until_that_is_mended`. The tester's script showed the bug on the build before.
