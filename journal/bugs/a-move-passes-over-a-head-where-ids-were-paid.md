# A move passes over a head where the wallet has paid

**Found by** a model tester, on real processes. A move into head 2 was killed between its mark and its deposit. The wallet got other money there, and paid an id. After a move from head 1 to head 3, a resend was paid again.

**Cause.** A marked head counts as void once it has settled with no deposit of the move.

**Still open.** No fix was tried. A plain refusal would strand the balances, as no other move brings them. The move must ask for that head's journal or archive, and adopt its ids too.

**Test.** `no_id_is_paid_again_from_a_head_that_a_move_has_marked_and_not_funded`, which is expected to fail.
