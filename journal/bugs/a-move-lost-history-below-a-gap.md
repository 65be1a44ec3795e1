# Moving a group's nodes lost the history below a gap

**Found by** a model developer, while fixing [the loss of all old history in a move](rolling-move-lost-history.md), and shown in the simulator. One part was
gone everywhere. After each node had been moved to an empty folder, with slack shown each time, a look-up of an older payment said `history_gone`.

**Cause.** Rounds were taken only down the chain of headers, which ends at the gap. Slack compared only where each node's unbroken history began.

**Fix.** A node whose history has holes asks its mates each second which rounds they have. Once a hole is given up, it takes a mate's newest rounds inside it, on that mate's word.
What lies below those is then a hole like any other. Slack is denied while just one mate has rounds that a node lacks, or while either has yet to say.

| Also | Why |
|---|---|
| The round before a gap keeps its certificate in an offer | No later one vouches for it. |
| A mate's oldest version 1 round is taken, with no header before it to add up against | Each move would have lost one more round, and slack would have waited for it for ever. |

**Not chosen.** Taking such rounds from peers: a member that once lost its disk may have signed two versions of a round. Comparing counts of rounds for slack: two nodes
can have as many, and other ones.

**Tests.** `moving_nodes_with_slack_keeps_the_history_below_a_gap` and `slack_never_shows_while_one_node_has_the_only_copy_below_a_gap`, each with a mutant.

**Cost.** One small request a second to each mate, only from a node with holes.
