# One lagging node vouched for its whole group

**Found by** a model tester, on real processes. Two nodes saved a payment while the third was away, and both came back empty. The third was elected. With the peer away, it closed on its old snapshot.

**Cause.** A node's doubt ends with its leader's image. That is sound after one loss, as the leader then has all that was saved. After two, the leader's own log is whole and may still be old, and nothing made it doubt.

**Fix.** A node that starts hears both others, and so sees whether two of the three doubt their data, or have come back with less. It then says so before it joins.
A leader that has not heard every peer logs the doubt for the group, ahead of the image.

A second tester got round that by retiring one of the two, which then had no seat to be counted in. So a free seat counts as a loss.
The same tester paused the leader meanwhile. It kept its term with the two empty nodes, and had heard its peers in that term, long before. So a leader that is told this on a link
that is newer than its lead steps down. Stepping down at every such word would never end while a node catches up.

**Not chosen.** Leaving it to the winner to look at its mates. It needs only one of them, and may never hear the other.

**Tests.** `a_node_that_was_away_starts_no_close_once_both_others_have_lost_their_disks` and the two after it, each with a mutant.

**Cost.** A lone member that becomes a group has two empty nodes too. Until it has heard every peer once, it closes only on its operator's order. So it is after one lost disk in a group that has a free seat.
