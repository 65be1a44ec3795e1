# Processes that missed the switch for good

Found by model testers: the first three on real processes, and the last by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A node that dials nobody stayed in the old release | The agreement was pushed once, for 300 ms | Every 3 s, a node that has switched tells each peer and mate to which it has no link, and every 15 s all of them |
| So did a restored watchtower | It was told until it had heard once | It is told every 3 s |
| So did a node that was restored after a join | The old agreement lacked the joiner, and the node took the amendment for unfinished | Those that have switched renew the agreement. An amendment is no obstacle once the ledger has its manifest in force, or the head is known to have switched |
| `take-back` after a yes stalled the head | The program was removed at once | A file stops the yeses, and the program goes 15 s later, unless an agreement has come |

The first fix told only nodes with no link. A model tester then showed that a release with the same peer protocol links, and stays behind.

Accepting an agreement of any earlier manifest was suggested, and not taken: former members could then send one honest node ahead of the others.

An amendment that is still being approved stays an obstacle, though the ledger shows nothing of it. Its joiner has no say, and would be left in the old release.

**Cost.** `take-back`, and staging over another release, take 15 s.

**Tests.** `staging::latecomers`.
