# Followers of a group that had left said that it had no leader

Found by a model tester, and shown on real processes. The same status listed the leader.

**Cause.** A leaver halts, and a halted leader takes no calls. A follower gave that as its obstacle.

**Fix.** A group that has left needs no leader, as one that has settled. In any other group, followers of a halted leader say that it has stopped signing. It costs nothing.

**Test.** `no_node_of_a_group_that_has_left_asks_for_a_leader`, which failed before the fix.

**No bug.** An approval checks a joiner's address only at the node that was called. But either side of a link dials, so the joiner reaches a leader that lacks its address.
In `a_group_saves_with_a_joiner_whose_address_only_a_dead_node_was_given`, no payment is refused.
