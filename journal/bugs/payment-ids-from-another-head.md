# A statement took its payment ids from another head

**Found by** a model tester, on real processes. After a move, the old head's statement with `--wallet` had no payment id on any line, with no warning.

**Cause.** The command did not name its head, so the wallet listed the new head's ids for the old head's snapshot numbers.

**Fix.** It names the head, and the wallet refuses. Listing an earlier head's ids would need a new route.

**Cost:** make a head's last statement with `--wallet` before the move.

**Test:** `a_statement_takes_no_payment_ids_from_another_heads_wallet`.
