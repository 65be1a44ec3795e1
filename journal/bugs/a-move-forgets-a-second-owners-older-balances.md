# A move forgets a second owner's older balances

**Found by** a model tester, on real processes. Two heads in a row ended after the first owner's move, and before the second's. The second's next move brought nothing, and gave no warning. The money is still its own on the main ledger.

**Cause.** A move notes for other owners only what they had in the head that has just ended, and drops what was still due to them.

**Still open.** No fix was tried. Their older debts must be carried into the new journal, with those heads' marks and signposts.

**Test.** `a_second_owners_balances_outlast_two_heads_that_end_before_its_move`, which is expected to fail.
