# A page dropped its warnings once a close began

**Found by** a model tester, on real processes and in a browser.

**How it showed.** A node on a backup warned that its watchtower was out, and that it might lack the newest snapshot. A peer then closed on the backup's snapshot. The page turned amber, and said that the member had no later one. The watchtower had, and the firm lost 300.

**Cause.** The doubt was shown only as a reason to start no close, and the watchtower only as a reason to save nothing. Neither applies in a close, where both facts matter most.

**Fix.** The status has them as facts, `unheard` and `is_tower_out`. In a close they raise alarms, which name whom the node has not heard. Keeping `close_held_by` set was no option, as it also pages the operator to order a close.

**Cost.** A node cannot tell a restart from a restore. So one that restarts while a peer is away is red until the ledger has paid.

**Tests.** `its_status_keeps_that_doubt_through_a_close` in the simulator, with its mutant, and `a_node_that_may_lack_the_newest_snapshot_says_so_in_a_close`.
