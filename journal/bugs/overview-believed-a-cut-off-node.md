# The overview called a saving group stopped

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** With the first of a group's three URLs cut off from its mates, the overview said "stopped", with an old balance. `archive save --follow` stood still there.

**Cause.** That node's status is a 200, so the client stayed with it.

**Fix.** The client gives the status of a node with no leader only if no other URL has a better one within a second. That mends every command that asks for a status.

**Test.** `the_overview_passes_over_a_node_that_is_cut_off_from_its_group`.
