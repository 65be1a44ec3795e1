# A settled node named an amount that was never paid

**Found by** a model tester, on real processes: after an old kit had won, a node that restarted with no ledger said that it "was paid" its newest balance.

**Cause.** The status took the paid header only from the ledger's view, and otherwise from the best certificate. `fanout_pages` always went by the best.

**Fix.** Both go first by the final certificate, which the log has.

**Test.** `a_head_that_settled_on_a_snapshot_from_before_the_log_is_rebuilt_from_history`, whose new check failed before.
