# A `pending` child ended as `history_gone`

**Found by** a model developer, as what was left of a tester's find.

**How it showed.** The parent went to one member and the child to another, and the head settled without the parent's round. With old history expired, the child's member could not say `rejected`.

**Cause.** Its input was not in the final state, which may also mean that the child itself had spent it long ago. Only parents that were `pending` at the same member showed otherwise.

**Fix.** The log keeps the rounds above the final snapshot. If they follow from its header, whatever they made was never in the head, as no entry is made twice on one chain. Each load of the final state lists those entries, deposits included.
We first meant to log, for each `pending` transfer, a snapshot up to which it was unapplied. That needs a new record, and a proof for chains within a lane.

**Cost.** A settled node keeps 32 bytes for each entry of up to 128 such rounds.

**Test.** `a_pending_child_whose_parent_went_to_another_member_is_rejected_with_no_old_history`, which was expected to fail before.
