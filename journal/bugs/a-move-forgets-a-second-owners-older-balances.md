# A move forgets a second owner's older balances

**Found by** a model tester, on real processes. Two heads in a row ended after the first owner's move, and before the second's. The second's next move brought nothing, and gave no warning. The money is still its own on the main ledger.

**Cause.** A move notes for other owners only what they had in the head that has just ended, and drops what was still due to them.

**Fix.** The estate no longer tells the running owner from the others. Each move works out every owner's arrears, and writes them into the new journal.

If a wallet ran before an owner's move began, the firm may have paid in by hand. That was a warning, printed once, and no command brought the money. Such debts now pass from journal to journal until that owner gives `--arrears bring` or `--arrears drop`. If the ledger has a mark into the old head, which has no signpost for it, and no given journal has the debt, the move is refused too.

**Cost.** One owner's move can need an `--archive` for another's half-paid balances.

**Test.** `a_second_owners_balances_outlast_two_heads_that_end_before_its_move`, which failed before the fix, and its neighbours in `unfinished_moves.rs`.
