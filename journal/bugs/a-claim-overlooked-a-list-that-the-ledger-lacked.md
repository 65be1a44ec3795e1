# `claim --lists` succeeded with a saved list unpaid

**Found by** a model tester, on real processes.

**How it showed.** A list was saved, and all nodes died before the ledger had that header. The command said that 0 lists were unpaid, and succeeded.

**Cause.** It looked only at the lists that wait on the ledger, and dropped the file's numbers.

**Fix.** At its end, the ledger must have paid each of the file's numbers for good. Otherwise it fails, and says to close the head first, or that a stale settlement has undone the list.

The first version also said so of a list that was paid, but not yet for good, as another model tester showed. It now waits for such a one (`a_claim_waits_for_a_list_that_a_node_has_only_just_paid`).

**Cost.** One more question to the ledger.

**Test.** `in_an_open_head_a_claim_fails_until_the_ledger_has_its_list_and_then_needs_one_fee`.
