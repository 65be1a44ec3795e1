# A restarted node closed before it could save

**Found by** a model tester, on real processes, trying to break the logged countdown: with 20 s blocks it closed 5 s after its start, with every member up.

**Cause.** A count that had run out behind a postponement was spared for 5 s, but a lease takes two blocks.

**Fix.** It is spared for 5 blocks from the end of the load too.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `a_count_that_ran_out_while_the_node_was_down_leaves_it_time_for_a_lease`.
