# A node that was restarted on a hung disk never contested

**Found by** a model tester, on real processes, trying to break the other fixes for failing disks.

**How it showed.** With syncs that block, the node logged `starting` and nothing more. A stale close won.

**Cause.** The guard came after the store was opened, which syncs, with no time limit.

**Fix.** A start that takes over 2 s runs a guard of its own meanwhile (`node/src/early_guard.rs`), which is the watchtower's, with the best of the kit and of the log as read without a write. It ends when the member's begins.

A time limit on opening would have halted a node whose disk is only slow, and left the first attempt writing behind its back. **What stays:** until the folder opens the API does not answer, and the node starts no close; `exit` can.

**Test.** `a_node_that_hangs_while_it_opens_its_folder_still_contests`.
