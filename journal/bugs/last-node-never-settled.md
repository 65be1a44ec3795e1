# The last node of a group stayed `closing` if it lacked a round

**Found by** two model testers, on real processes. The head was paid out, and a peer had every round. `close --wait` hung, and no payout file was written.

**Cause.** Only a leader fetched from peers, and one node cannot lead.

**Fix.** After a final `Settle`, a node [calls](calls-to-peers.md) peers for what no mate gives it.

**Test.** `the_last_node_gets_the_rounds_that_it_lacks_from_a_peer`, which fails without the rule.
