# A group's node with no mate closed on an old snapshot

**Found by** a model tester, on real processes.

**How it showed.** A follower was cut off while its mates saved 1,000 for the firm. Then they and the peer went down. `close --yes` at the follower succeeded, and the firm was paid 0.

**Cause.** Only a leader asked for a mate that vouches for it. But an order at a node that is alone always reaches a follower, as a leader steps down for it.

**Fix.** A follower needs such a mate too, or else the order must name a snapshot, and its status says `unvouched`. That was not enough: a cut link keeps its mate's last report for 3 s, and an order waits only 2.5 s.
So a mate counts only if it has spoken within the last three reports.

**Cost.** `close` at a group's last node needs `--least-snapshot`.

**Test.** `a_node_whose_mates_have_gone_on_without_it_closes_only_on_a_named_snapshot`, with a mutant for each half.
