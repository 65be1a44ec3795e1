# A move passes over a head where the wallet has paid

**Found by** a model tester, on real processes. A move into head 2 was killed between its mark and its deposit. The wallet got other money there, and paid an id. After a move from head 1 to head 3, a resend was paid again.

**Cause.** A marked head counts as void once it has settled with no deposit of the move.

**Fix.** A marked head is passed over only if its settled header has no account records, or the operator names it with `--unused`. Two more routes are closed. A wallet does not start on a move's journal until the ledger has that move's mark. And a move checks the marks of the wallet's other owners, as the ids belong to the whole wallet.

**Nearby.** `init --after` leaves no mark, so its head could be passed over too. It now notes that head in the old journals. An archive or an older copy of the journal has no such note, which falls under the limit for a book that has not adopted an id.

**A wrong guess.** We had written that a refusal would strand the balances. It does not: the debts are noted before the mark, so a move from the marked head brings them.

**Cost.** One more flag for an operator who skips a head that other firms have used.

**Test.** `no_id_is_paid_again_from_a_head_that_a_move_has_marked_and_not_funded`, which failed before the fix, and its neighbours in `unfinished_moves.rs`.
