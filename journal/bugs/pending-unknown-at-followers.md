# After a close, followers had no verdict on what was `pending`

**Found by** a model tester, on real processes with `keep_days`. The leader said `rejected: head_settled`, and both followers `history_gone`.

**Cause.** Once the head has settled each node answers for itself. With old history gone, only a transfer's bytes can prove that it was left out,
and a follower's member never had those, though its log did.

**Fix.** It takes them from the log once it has settled. No sooner: a node that is cut off would go on saying `pending` of what has ended.

**Test.** `every_node_rejects_what_was_pending_at_the_settlement_though_old_history_is_gone`, which fails without the rule.
