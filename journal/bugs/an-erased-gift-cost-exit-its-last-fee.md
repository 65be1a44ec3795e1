# A gift that a rollback erased cost `exit` its last fee

**Found by** a model tester, with real processes.

**How it showed.** A liar paid one fee to the fuel key, and showed a decoy, which `exit` then picked. A rollback dropped the gift, and `exit` offered the decoy again with its own last fee. It was paid 1 of 401.

**Cause.** It counted entries that were not final. The search of contests gave a guard no fuel from outside. A gift could likewise fill a node's reserve, and so free the change of a dispute for routine work.

**Fix.** An `exit` that may yet be shown a higher certificate counts only final entries, and the change of what it has paid from those. A close that it has signed counts as paid while a rollback could still bring it in. A reserve that is not final frees nothing.

Counting only final entries would have been simpler. But an exit with six fees in one entry would then have contested nothing for 10 blocks after its own close.

**Cost.** With a source or an unread file, its close and its first contest wait up to 10 blocks for fuel that has just been paid.

**Tests.** `an_exit_with_one_fee`, `an_exit_that_closes_with_two_fees`, `an_exit_whose_close_is_overtaken` and `a_node_with_only_its_reserve`.
