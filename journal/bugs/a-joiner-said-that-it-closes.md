# A firm that had yet to join said that it closes the head

**Found by** a model tester, reading the code.

**How it showed.** Its node answered that the head is closing, sent nothing, and would never sign. The head would then stall at the turn.

**Cause.** Only a firm that had left was refused.

**Fix.** A joiner refuses the order too, if a recent view of the ledger shows that it is no member yet.

**Cost.** None.

**Tests.** `a_firm_that_has_yet_to_join_refuses_to_close_and_can_once_it_has_joined`, with the mutant `joiners-take-orders`.
