# An edited line verified

**Found by** a model tester, on real processes. `statement --verify` passed a line that was dated years before the period, whose `reference` was not its `reference_hex`, or that "received" a negative amount.

**Cause.** It read only snapshots and amounts.

**Fix.** `reconcile/written.rs` checks each line against itself, its neighbours and the two proven ends. It checks the payout too, which it had ignored.
Times must rise only if the opening header is of version 3, as older ones could fall.

**Still open.** A model tester of this fix showed that a statement from snapshot 0 passes any time, and that our test had moved away from that case. Snapshot 0 has no time and no version.
A proof of snapshot 1 would give both, but statements of 0.8.0 lack it and must still verify, so whoever edits one could take it out.

An edit that fits all that is found only by the line's receipt, as before. A proof in each line would make a statement about ten times as long.

**Test.** `a_statement_with_an_edited_time_reference_or_kind_does_not_verify`. Its failing form made three edits at once, and it now makes seven in turn.
