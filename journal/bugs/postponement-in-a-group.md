# A group forgot a postponement

**Found by** a model tester, on real processes. A follower that was down when the order came later led, and closed the head 117 blocks into a
postponement of 5,000. A node that was cut off accepted an order that no leader got.

**Cause.** The node that took the order told the mates that it had links to, once, and each kept it in memory.

**Fix.** The order goes to the leader like any other, is logged, and is confirmed once committed. At a node with no leader it binds that node, so
that it joins in no close, and the command fails and says so. Sending it on later by itself could undo a newer order.

**Tests.** `a_postponement_given_at_any_node_binds_every_later_leader` and `nor_do_two_if_either_knows_of_a_postponement_or_has_lost_its_disk`.
