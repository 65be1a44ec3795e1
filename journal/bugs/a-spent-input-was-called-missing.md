# An old input was called missing while its spender was being looked for

**Found by** a model tester, on real processes. Under faults of the object store, 29 double spends of old inputs got `input_missing`, and not `spent` or `not_here_yet`. That refusal is not final, but it tells a client to wait for a transfer that will never come.

**Cause.** A verdict asked whether its search for the id had seen all history, and did not ask the same of its searches for the inputs.

**Fix.** While any of them waits for the store, the answer is `not_here_yet`. It costs nothing.

**Test.** `an_old_input_is_not_called_missing_while_its_spender_is_being_looked_for`, which failed before the fix.

**No bug.** With a full disk, a tester's double spend once got `head_settled` in place of `input_spent`. By the code, a node says that with no rival in sight only if it can show that no saved round had the transfer. Its log lacked the rival's round. Both codes were true, and both are `rejected`. We did not reproduce it.
