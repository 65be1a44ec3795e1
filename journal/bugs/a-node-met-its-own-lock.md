# A node with `sync_delay_file` met its own lock

**Found by** a model tester, on real processes.

**How it showed.** A node whose folder failed to open ended with "another process is using it", in place of trying again and then guarding.

**Cause.** The thread that reads that file kept the first try's disk, and so its lock.

**Fix.** The thread holds the disk weakly, and ends with it. Only `[testing]` was affected.

**Test.** `a_node_with_a_sync_delay_file_does_not_meet_its_own_lock`.
