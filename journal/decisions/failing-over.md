# Clients with several URLs

A member may be three nodes, and one of them may be frozen: it accepts the connection, and says nothing. The clients
waited 30 s on top of a 10 s long poll, and the goal for a fail-over is 500 ms. The Rust client also took a proxy's
502 page for "not a Headwater node", and `deliver` gave up.

| Option | For | Against |
|---|---|---|
| Probe `/healthz` beside each call | Long polls stay long. | A second connection and a thread in Python. A short probe time-out never passes on a distant link. |
| Hedge: keep the call open, and start it at the next node too | No work is thrown away. | Needs concurrency, which the Python client has not. |
| Leave a slow node, and double the patience each round | One loop, the same in three languages. | A read that takes over 250 ms everywhere is started several times. |

The third was chosen. The others were only reasoned about. It rests on every request being safe to repeat.
A live node answers a submission when its `wait_ms` ends, so `deliver` starts with a wait of 150 ms and doubles it:
silence for 400 ms then means a frozen node, and not a slow head.

The first draft dropped a node for the rest of the call once it had answered with an error. With the leader frozen and
the followers briefly `not_ready`, the call then sat on the frozen node for 32 s. Now each round tries every node, the silent ones last.

A raw WebSocket is not carried over: its caller holds the transfers, and opens another.

The ledger's client had a policy of its own, and waited 30 s for a frozen URL. Both Rust clients now share `http/src/failover.rs`.

The workload driver does not. `Failover` repeats one request, and the driver holds a stream. When that goes silent the driver cannot tell a frozen node from a stalled head,
so it asks the others who leads, and still takes the old node's last answers. All that the two have in common is to try the next node after a failure.
