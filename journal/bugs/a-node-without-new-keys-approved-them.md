# A node without the new keys approved them

Found by a model tester, on real processes.

**How it showed.** Only a group's leader had the new keys. The approval was refused there, and accepted at a follower. Both followers halted at the turn.

**Cause.** The checks of mates, fuel and joiners run at the node that is called. One with no key in the new manifest was taken for a leaver's, which needs none of them.

**Fix.** If the firm stays, that node must have its key. A second site: a new key that an operator had written as `head_key` skipped the checks that `next_head_key` gets. It now gets them too.

**Cost.** None.

**Test.** `no_node_approves_keys_that_two_of_them_lack`, which failed before the fix, at the first site.
