# Tests of stays raced the ledger, and one hid a silent disk

**Found by** a model, after `stays::disks` and four `next_heads` tests had failed on an overloaded machine. Their output was not kept.
Sharing one core among 11 tests failed none, and among 44 no head opened. Pausing each process at random, for 2 s on average, failed 3 of 22 runs.

| Failure | Cause | Fix |
|---|---|---|
| "The log lacks `File too large`" | **The node.** It logged only the first cause of a halt. If that was the stay, a disk that failed next showed in the status alone, and the log said only that the node must start again. The test passed when some other write had failed sooner. | The node logs whichever cause its status gives. |
| "The head is not saving", twice | The tests. A read fails after 5 s of a stall, and the helper that prepares a payment took that for the end. | It asks again, as do the tests' orders to close and end, and `wallet init --after-head`, which gives up after 10 s. |
| None seen, but found by reading | The tests. With blocks of 200 ms, a stayer had to offer its stay within one block of its own watchtower's `Settle`. Tests also had 5 s to see the signatures and act. | Blocks now wait until each stayer has seen the last, has all signatures, and has offered the stay. |

With the same pauses, 2 of the next 36 runs failed on other short waits of the same kind, and then none of 72.

Each such stay now also beats a `Settle` in its block. The tests of the command still let blocks come by themselves.

**Test.** `what_keeps_a_node_from_its_next_life_is_reported_once`. With the blocks held, `a_node_that_cannot_write_closes_the_new_life_on_an_order_and_is_paid` failed without that fix.
