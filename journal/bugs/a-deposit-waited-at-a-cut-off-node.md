# `deposit` waited at a cut-off node

Found by a model tester, on real processes.

**How it showed.** With all three URLs of a group, `deposit` waited out its time-out for a deposit that had been credited after 4 s. Its first node was cut off from the other two.

**Cause.** That read had been freed from the barrier, so that it works while a peer is away. It then said `absorbed` from the node's own old header, and no client leaves a node that answers.

**Fix.** A node that is out of touch with its group says `not_ready` in place of that denial. So every client moves on, with no rule of its own. The read of a withdrawal already needs the peers for a denial.
The tester saw `pay`, `withdraw`, `rekey`, `balance`, `receipt get`, `statement` and `archive save` leave such a node.

**Cost.** While a group has no leader, such a deposit gets an error, where it got `absorbed`.

**Test.** `stale_deposits`, in `server`.
