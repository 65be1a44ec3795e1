# Followers were not ready during any amendment

**Found by** a model tester of our fixes, on real processes. Once any member had approved anything, each follower answered `/readyz` with 503, though it saved every transfer.

**Cause.** We had tied readiness to the function that refuses transfers. It also refuses at a node with no lanes, and a follower has none, as it passes transfers to its leader.

**Fix.** That case counts only if the node has halted.

**Test.** `a_groups_followers_stay_ready_while_an_amendment_waits`, written with the fix.
