# A scout's second request always hung

Found by a model tester, on real processes, in the fix for [a round robin](a-round-robin-kept-a-guard-blind.md).

**How it showed.** An HTTP balancer gave each request to the next of four gateways, of which three hung. Dozens of tips were answered, and hardly a view. A stale close won, and the node was paid 0 of 1,000.

**Cause.** That fix took one connection for one gateway. A scout asked for the view right after its tip had come, and so always got the gateway after the sound one.

**Fix.** Once a better tip is known, the view is asked for again at random times, about eight a block, until one comes. No more leave while a long reply is arriving, which protects a thin link.
Asking only for whole views would be simpler, but would multiply the load on a ledger that has merely stopped making blocks.

With that the node lagged by two blocks at most, and was still paid 0. Each dispute leaves right after a view, and so met a hung gateway too. If none has been answered for two blocks,
the newest is now repeated in the same way.

**Later.** [Probes had the same flaw](probes-went-one-at-a-time.md).

**Cost.** A guard that is behind may fetch a short view several times. A ledger that answers no dispute for two blocks gets eight a block from each guard.

**Test.** `turns` and the test of `offers.rs`, in `ledger-net`.
