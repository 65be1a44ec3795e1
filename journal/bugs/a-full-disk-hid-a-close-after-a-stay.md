# A full disk hid a close after a stay

**Found by** a model tester, on real processes, in five runs of ten that filled a stayer's disk near the end of the window.

**The stall.** An operator orders a close after its node has signed a stay. The node accepts that, and must then close the new life.
With a nearly full disk it never did, until there was room or the order was given again. So [P5](../../docs/concepts/promises.md) did not hold. No money was lost.

**Cause.** The log's segment still had space, so the node logged the new life and started again. But a start needs room for a new segment, and until then only contests and settles.
The earlier test had made every write fail, so its node never got that far.

| Option | Trouble |
|---|---|
| A start that waits obeys a close in the log | That log may be a backup from before a later order. With no links, it cannot hear that the member has gone on, and would undo saved payments. |
| **The log takes no new life while the disk lacks room** | None found. The node is then one that cannot write, which already closes the new life, and goes on once there is room. |

**What is left.** A disk that fills in the moment between that record and the start still needs the order again.

**Test.** `a_close_that_came_too_late_for_the_stay_is_paid_though_the_disk_is_nearly_full`, with the mutant `start-again-on-a-full-disk`.
