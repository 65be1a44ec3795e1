# A group closed the head as soon as the ledger was back

**Found by** a model tester, on real processes, after [the fix for lone nodes](closed-on-reconnecting.md). The case of short blocks was a lead from reading, and was shown in the simulator.

**How it showed.** All members lost the ledger for longer than the stall limit while a payment waited. The group was back first. Its leader gave a mate its turn, and that closed at once.
With blocks of 200 ms, a lone node closed too, if its peers were 3 s behind it.

**Cause.** Only the leader looked for the end of an outage, while the count that had jumped was in the log for all. And the grace was only in blocks, while retries go by the clock.

**Fix.** Every node notes the end of its own outage, in any role, as a height and a time. So does one that started during the outage, if it has a count. The grace is 5 blocks, and at least 4 s.
A peer that has long been gone is dialled within 3 s, where it was 6. The bound on all graces in one stall is unchanged.

| Not chosen | Why |
|---|---|
| The grace in the log | A node that is back later than its leader needs its own grace all the same. |
| Blocks that count down at followers too | A restarted node would spend those of its start while it waits for an election. |

**Cost.** With blocks under 800 ms, a close that is due after an outage comes up to 4 s later, and not 5 blocks. A peer that is gone gets twice as many dials.
A dial that is under way when the network returns can still outlast the grace, if blocks are that short.

**Tests.** `a_group_that_is_back_on_the_ledger_waits_for_its_peers`, which also requires the close if the peers stay away, and `short_blocks_leave_peers_time_to_find_the_ledger_again`. Both failed before. No test covers the shorter wait between dials.
