# A group's watchtower vouched for a node on an empty disk

**Found by** a model tester, on real processes. One node and the watchtower were away while the two others saved a payment. One of those went down, and the other came back
empty. It took the returning watchtower's word, and closed with the lagging node, without the payment. The same tester had two new nodes close a sound head, while the lone member that they were to join went on saving.

**Cause.** A watchtower's word ends a node's doubt because no hold leaves before the watchtower has the certificate. That is true only of a lone node's. The rule did not ask.

**Fix.** Only a watchtower that votes wait for can vouch. A group's node waits for a leader, or for every peer. Now [no watchtower vouches](a-bypassed-watchtower-vouched.md).

**Tests.** `a_watchtower_that_was_away_does_not_vouch_for_a_node_that_has_lost_its_disk` and `a_watchtower_does_not_vouch_for_two_new_nodes`, with a mutant.

**Cost.** A group that has lost data, and whose peers stay away, closes only on its operator's order, also if it has a watchtower.
