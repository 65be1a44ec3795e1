# The hold for a lost ledger had two faults of its own

**Found by** a model tester, on real processes.

**How it showed.** The `status` and `close` of 0.8.0 could not read a status that had it. And a group whose only node with a lease could not lead did not close by itself.

**Cause.** 0.8.0 reads `close_held_by` as a closed list. The hold went by the leader's own lease.

**Fix.** The hold has its own field, `close_waits_for_ledger`. A node that gets through tells its mates its tip, and a leader that does not counts by that, if the node cannot take over. Counting only the mate's lease would not do for a leader that sees no blocks at all.

**Cost.** The group's health message has one more field.

**Tests.** `a_group_closes_if_only_a_node_that_cannot_lead_reaches_the_ledger`, with the mutant `count-only-the-leaders-lease`, and `an_outage_of_the_ledgers_offers_closes_no_healthy_head`.
