# A pick of one chain used up the other's stage

**Found by** a model tester, who scripted the case that [the search of contests](../decisions/contests.md#two-chains) had left out. The search itself, given that case, had found nothing after five minutes.

**The loss.** A member has signed two chains, as after a lost disk, and its guard knows both when 26 blocks are left. The cheat has put a low certificate of the first chain on the ledger, so the guard picks its best of that chain.
A rollback then erases both, and the cheat contests with a certificate of the second chain, above the pick and below the guard's best. The stage is used, so the guard waits until 13 blocks are left. From there bought blocks and rollbacks keep it out: 0 of 400 were paid.

**Wrong guess.** That only `exit` can know two chains. A node knows its own, and whatever a peer shows it.

**Fix.** A pick is all that the guard has, and it offers the highest of those that the ledger accepts. That removed the rule for picks which a rival has ruled out.

**Test.** `what_is_known_of_either_chain_before_the_run_outlasts_floods_and_rollbacks`, which failed before, with the mutant `pick-one-chain`.
