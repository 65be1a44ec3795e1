# A count with no leader, across restarts and pauses

**The problem.** When [only memory came to vouch for a close](../decisions/closing-only-after-hearing-every-peer.md), the scripts in `group_closes.rs` lost two stories and six mutants,
and one deadline grew. We put each back, expecting to find nothing. Two faults showed. Neither closed on an old snapshot.

| Fault | Cause | The rule now |
|---|---|---|
| A pair with no leader never closed while a supervisor kept restarting the node whose disk hung. | The count was no longer logged, and a close needs half the limit by both nodes' clocks. | A node takes the count from the mates through which it hears the peers. Nobody can have led without those. |
| Two nodes that were paused together closed after 7 blocks of running, with a limit of 12. | The pause itself was left out, but the tip jumped only at a later look. | Later jumps are cut by the pause's length in blocks. Leaving out only the first rise failed, as that comes from a reply which waited out the pause. |

Logging the count again would not have mended the first, as the disk that hangs cannot take it. A partner that sees no ledger keeps its mate's blocks, to hand them back.

## What stands for each old check

| In 0.7.0 | Now |
|---|---|
| Two nodes' count outlasts restarts of both, with the peers gone | That needs an order now, on purpose. Three stories have its limit of five runs: both are paused, one is restarted, and a whole group or pair is restarted with its peers in sight. Each also demands that the nodes ran for the whole limit, which is what found the second fault. |
| A node that has recovered from a lost disk closes with a mate that saw only the loss | The same while both keep running. If both have restarted, they wait, and an order at either closes on all that was saved. |
| Mutants of the rules that guessed from disks | `let-a-tower-vouch` is back, and `count-a-start-as-heard` serves the four others. |
| The close comes within 20 blocks of an outage's end, with a grace of 8 | [The grace is 13 s](one-deadline-and-closes-passed-on.md). The close must come within a window of five blocks at its end, with blocks of 500 ms and with blocks that make it 8 again. |

One difference remains. A group with a leader that is restarted every 6 blocks closes within 13 runs, not 5, because [each start has a grace](restarts-kept-a-head-open.md). That rule is as in 0.7.0.
