# A failed postponement bound the group

**Found by** a model tester.

**How it showed.** A node with no leader answered a postponement with "binds only itself, and only until it has one". If it led next, the order held at all three nodes. A failed one for 0 blocks so undid one that had got 200.

**Cause.** The node logged it, and counted on its next leader's log to replace its own.

**Fix.** It stays in memory, beside the logged one, and is dropped as soon as the node has a leader or is one.

**Cost.** It no longer outlasts a restart of that node. The answer says so.

**Test.** `a_postponement_that_failed_binds_its_node_only_until_that_leads`, with a mutant.
