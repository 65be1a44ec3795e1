# Two nodes closed on a restored volume

**Found by** a model tester, on real processes, after [two nodes with no leader had been allowed to close](two-nodes-close-without-a-leader.md). One had been put back to a snapshot of its
volume, and the other lagged. They closed without a payment that only the third, which was down, still had.

**Cause.** Each node was asked only whether it doubts its own data, and a volume's snapshot leaves no trace there.

**Fix, for most cases.** Nodes already tell each other how far they have synced. Each now keeps that on its disk. A node that comes back with less counts as having lost data, at both of them, until it has
had a leader and has caught up. So last night's snapshot is noticed by any mate that has seen it sync a round since. The finding is logged, as the node soon fetches up to the mark from that very mate.

A node that doubts its own data is left to that doubt. At first it was marked too, and a mate that missed its recovery would then never close with it.

**What is left, and why no rule can mend it.** The snapshot may have all that the lagging node ever saw it sync. Take two histories, alike up to the moment of the snapshot, with node c away.

| | Then | a and c must |
|---|---|---|
| 1 | a loses power, and b and the peers go for good. | Close, or the money stays locked. |
| 2 | a and b save a payment. b and the peers go down, and a is put back. | Not close. |

The disks of a and c, and the ledger, are the same in both. So they act alike, and each way out gives up a promise:

| Way out | Cost |
|---|---|
| Never close after a restart | The money stays locked in 1, which was the older and worse bug. |
| Save only what all three nodes have, or a watchtower has too | One dead machine stops the head. |
| Note on the ledger that a and b go on without c | A block's wait at each fail-over, and a snapshot taken after the note still passes. |

A peer, a watchtower or b contests if it returns within the window.

**Tests.** `two_nodes_start_no_close_while_one_has_seen_the_other_come_back_with_less`, with a mutant, and `a_node_that_has_recovered_from_a_lost_disk_closes_with_a_mate_that_saw_only_the_loss`. A test in `known_issues` shows the rest.

**Cost.** 34 bytes in each of a node's writes, and one more small write when traffic pauses for a second.
