# An order outlived its caller

**Found by** a model tester.

**How it showed.** An order was sent to a frozen node, and its caller hung up. When the node woke, it carried the order out about half the time.

**Cause.** The handler yielded once, in the hope that the connection's task had seen the hang-up by then. Nothing made it so.

**Fix.** The thread that begins the order asks the socket itself, just before, and again while the order waits for a leader.

**Cost.** Each read and write of a client's connection takes a lock that nobody else wants. A copy of the descriptor would need none, but would double their number and keep connections open.

**Test.** `a_frozen_node_carries_out_no_order_whose_caller_has_hung_up`.
