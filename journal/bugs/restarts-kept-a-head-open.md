# A node that restarted often never closed

**Found by** a model tester, reading the code, and then shown in the simulator.

**Cause.** Each process that takes over a stall's count gets 5 blocks to reach its peers. One that never lived so long never closed.

**Fix.** The count also has the blocks in which a close was due, with the state loaded and no postponement. Four starts' worth of those end the grace.
Going by the count itself would be simpler, but a restart at the end of a long postponement would then close at once.

**Cost.** None for a node that restarts up to four times in a stall.

**Test.** `a_node_that_is_restarted_every_few_blocks_still_closes`, which failed before.
