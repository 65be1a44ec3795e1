# A signed round was only chosen, and two readers passed it over

**Found by** a model tester, reading the early sync against the promise that every member which signed a snapshot has it. Random faults had not shown it.

**How it showed.** A member was killed just after it signed. A peer closed on that snapshot, and kept its own data back. `claim --data` then got only as far as the round before, so outside owners could not be paid from the honest member's folder.
A node whose first load came after it had seen the settlement stayed `closing` for the same reason.

**Cause.** A signature now rests on the record of a round's inputs, and the round's own record follows with the next sync. Under load, nearly every kill falls between the two.
Only a node's load in an open head ran such a record. `claim` never got it, and a load after the settlement left it out, to avoid running past the last snapshot.

**The rule.** Whatever rebuilds a state runs the chosen round, under the same bound as any logged one. Both readers now go through `with_chosen`.

**Tests.** `crates/sim/tests/sim/final_rounds.rs` has both stories, and both failed first.
