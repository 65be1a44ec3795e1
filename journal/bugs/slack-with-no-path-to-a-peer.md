# Slack showed though only the leader could reach a peer

**Found by** a model tester, on real processes, with a firewall that let in one of three machines. The operator stopped the leader for a patch, and the head was closed.

**Cause.** Followers tried their paths only once the leader had lost a peer.

**Fix.** They [call](calls-to-peers.md) every peer now and then. Unless one follower reaches all that the leader does, both show `no_peer`. A path counts only once
it has been tried, since the likeliest case is a new machine. A peer that is down for all denies nothing.

**Test.** `there_is_no_slack_while_only_the_leader_reaches_a_peer`, which fails without the rule.
