# Edited statements passed `--verify`

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** Each of these was called `signed: balance`: both ends at snapshot 0 with made-up times, which needs no signature at all; the ends swapped; a false running balance; another head's id.

**Cause.** The check read only the two ends and the amounts, and took snapshot 0 for proven whatever its time.

**Fix.** It reads the head, and each line's snapshot and balance. Snapshot 0 may have no time. A statement that names an address beside its owner is refused too, as only the owner was checked.
A line's other fields are still unsigned: a receipt proves those.

**Test.** `a_statement_that_contradicts_itself_or_its_head_does_not_verify`. An older test's forgery now also corrects the running balances, so that it still reaches the signed total.
