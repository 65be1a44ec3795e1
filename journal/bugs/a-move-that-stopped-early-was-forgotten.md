# A move that stopped early was forgotten by the next

**Found by** a model tester, on real processes. A move made its journal, and was killed or lacked its fees. The new head ended. The move from that head brought nothing, and left a replaced key good in the third.

**Cause.** The journal was made before the keys were set and the debts noted, and the next move knew only of noted debts.

**Fix.** The journal is made, in one step, with each account's last key and balances, for all of the wallet's owners. The next move takes that key unless the owner has set one since. It brings those balances if no debt or signpost shows that their move had begun. If a wallet has run on that journal, the firm may have paid them in by hand, so it only names them. The search for other moves now starts at the earliest head that an account departs from.

Checking the funds before making the journal would not have covered a kill, or a second owner's run that never came.

**Cost.** The journal keeps the moved balances once more.

**Test.** `a_move_that_stopped_once_it_had_made_its_journal_is_taken_up_by_the_next`.
