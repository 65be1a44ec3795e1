# A chained `pending` transfer ended as `history_gone`

**Found by** a model tester's load checker, with `keep_days`.

**Cause.** Only an unspent input proved that the head had settled without a transfer, and a child's input was never made.

**Fix.** The outputs of `pending` transfers that were left out prove it too, along any chain.

**Test.** `a_pending_chain_that_the_head_settles_without_is_rejected_with_no_old_history`.

A child whose parent went to another member needed [another fix](child-of-a-parent-sent-elsewhere.md).
