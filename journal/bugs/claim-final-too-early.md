# `claim` called a payout final that was not

**Found by** a model tester, on real processes.

**How it showed.** A rollback moved the page to a later block. `claim` said "final", and a second rollback erased the payout.

**Cause.** It remembered the height at which it first saw the page paid, and not the block.

**Fix.** It remembers each tip that showed the page paid, and ends once the ledger says that one of those very blocks is final. Keeping only the first would start the wait again at every rollback. A height for each page in the view would have changed its layout.

**Test.** `a_claim_whose_payment_a_rollback_moves_is_final_only_with_its_new_block`.
