# Deadlines at a group's node

## The problem

Five of 200,000 group seeds failed, and a review found more of the kind. Each was a call that waited for a leader, with nothing
at the node that took it to end the wait.

| Seen | Cause |
|---|---|
| Seeds 1000062610 and 1000166154: a close took 13 s at a group of two | The 5 s wait for a leader began anew with each leader, and none of them could commit. |
| Seeds 1000083356 and 1000121833: a ticket was never answered | The node had been replaced. Only the lower name dialled (now the other does too, after 2 s), so nobody told it, and it sent the transfer to its own member for ever. |
| A node that did know of its retirement said `refused`, `not_here_yet` | That outcome means "no effect", and the transfer could have been saved. The simulator had been taught to allow it. |
| A follower that was cut from its leader said nothing | The simulator's 3 s limit had been lifted for any group that was not calm. |
| With three full disks, no node ever said `settled` | Settling waited for the log to catch up, which a failed log never does. |
| Seed 1000194621: `Settle` one block late | The check was wrong. A hold arrived 2.3 s after its sender had died, a snapshot was saved, and the stall rightly began then. |

## Options

| Option | Verdict |
|---|---|
| Let both nodes of a pair dial, so that a retired node hears of it | Not built. It does nothing for a node that is cut off, and two links at once must then be sorted out. |
| A deadline only once the route has changed or the leader is silent | Not built. With a cut one way, a follower hears a sound leader that never got its calls, so each call would need an acknowledgement. |
| One deadline for every transfer that is not yet `pending` | Chosen. It is the 2.5 s after which a lone node refuses a transfer that it could not judge. |
| The same deadline after `pending` | No: a stall is what `pending` is for. A node gives up only when it is retired, has had no leader for 30 s, or the head is over. |
| Let a node with a failed log fetch the last rounds into memory | Not built. Its mates may have no disk to serve them from, so it needs the plain rule anyway: say `settled` 10 s after the end. |

At first, a group that was so overloaded that waits passed 2.5 s said `unknown`, and each resend added to the load. Now the deadline is put
off while the leader that got the transfer has answered any other in the last 1.5 s. That needs no acknowledgement: calls and answers keep
their order on one link, and after a cut one way the answers soon dry up. It must have gone to that leader at once: in seed 1000005776
one had first waited 2.1 s for a leader, who then took its own 2.5 s.

A close gets the same 2.5 s, counted from the request. A leader then steps down, as a follower's close needs only its own disk.

## What the stricter checks found

With both allowances gone, 38 of 600 seeds failed on the 3 s limit. The three that were traced had a frozen machine that the simulator counted as healthy from the
moment its successor started. With its time counted from its waking, 1,000 seeds passed. In 7 of the next 6,000, a node said `unknown` of bytes that
were no transfer. It now decodes them first, and rejects those.
