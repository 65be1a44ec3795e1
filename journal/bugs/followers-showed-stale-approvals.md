# Followers showed stale approvals

**Found by** a model tester, on real processes.

**How it showed.** After `amend take-back` had succeeded at a follower, its status showed the approval for up to half a second. And in an idle head, a restarted follower said that an amendment waited for every firm, even its own.

**Cause.** The first was our regression: the leader sent its status ahead of a reply only while it had an amendment. For the second, only a round tells a node who has approved, and a follower took just the obstacle from its leader.

**Fix.** The leader sends its status to both followers before it accepts any order. While approvals are being gathered, a follower shows its leader's, and likewise who proposes the end.

**What failed.** The first fix copied `peers_proposing_end` from the leader's status, whose encoding left that field out. The simulator passes statuses as they are, so it saw nothing, and real followers showed nobody. A second model tester found that.

**Cost.** Two small messages for each order.

**Tests.** `no_node_shows_an_approval_after_its_take_back` and `a_restarted_follower_knows_who_has_approved`, each with a mutant, and on real processes `every_machine_shows_who_proposes_the_end_also_after_its_restart`.
