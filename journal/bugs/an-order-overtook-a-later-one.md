# An order that was held up undid a later one

Found by a model tester, on real processes.

**How it showed.** `amend approve` hung at a follower that was cut off, and was interrupted. A take-back at the leader succeeded. When the link healed the approval arrived, and the head was amended for good.
We then got the same with a take-back that undid an approval, and with an `end` whose caller had left. A frozen follower did it as well as a cut one.

**Cause.** An order had no age. It could wait in the caller's socket, a proxy, the checks before an approval, the follower's queue, the link to the leader, or the leader's wait for a confirmed term.
[Two](a-late-order-was-sent-twice.md) [earlier](a-refused-close-closed-the-head.md) fixes had each closed one of these routes.

| Option | Verdict |
|---|---|
| A deadline in the follower's queue | It does nothing about a copy that is in a socket already, nor about a take-back within the deadline. |
| A take-back bars earlier approvals | It needs an order of "earlier" all the same, and mends one pair of orders. |
| A count of orders in the log, which each order names | It needs a new record, and a follower that lags would have sound orders refused. |
| Wall clocks across machines | A skew would refuse a close, or let an order through. |
| The time of giving, turned into the leader's monotonic clock | Chosen. |

**Fix.** Each order carries when it was given, and when it lapses. The member that would carry it out refuses it if it has lapsed, or if a later one has come first. A follower asks its leader for the time, and sends the order only on the reply.
So a cut link mostly holds a question, and an order whose caller hangs up meanwhile never leaves. A new leader refuses all orders from before its term, but for a close. The commands date an order by the node's clock, which covers the way to the node.
`upgrade stage` and `upgrade take-back` go to no member, so they take a lock in the folder.

**Wrong guesses.** We gave a leader's own orders the 2.5 s that a copy on a link gets. A group that was refilling a follower then refused them, as its term took longer to confirm.
We let any later order void a close. In seed 1000000289 an operator kept retiring a lost node meanwhile, and the head stayed open. So orders about machines now void no close.
And a reading of the clock dates an order only to within a round trip. The earliest date would refuse an order that follows another's answer at once, so it gets the latest, up to 100 ms.

**What a second model tester found,** on real processes.

| Steps | Result | Fix |
|---|---|---|
| One node's clock is a minute slow, and it is cut off. `close` lists it first. | The date came from that node, and the order went on to the next, which found it late. | Each try asks its own node for the time. The date also names its node, as a load balancer can part the two requests. |
| `close --postpone` waits at a frozen follower, and a later one is given at the leader. | The first was dated only after the thaw, and undid the second. | The client takes off the time since the command began. |
| A dated order is held while a lone node restarts. | The node had forgotten the later order, and obeyed. | An order from before the start is void, but for a close. |
| `close --cooperative` meets an election. | Its 503 read as "may still carry it out", beside "nothing was done". | It is 409, as every node would say the same. |

No close was lost with a frozen leader, frozen followers, a group's last node, plain HTTP or the commands of 0.9.0.

**Cost.** One more request for a command, and one more round trip at a follower. An order that meets an election must be given again.
Two orders that are given at different nodes within one round trip may take effect in either order, and each caller is told what happened to its own.

**Tests.** `late_orders` in the simulator, with six mutants, and `orders` in the server's tests.
