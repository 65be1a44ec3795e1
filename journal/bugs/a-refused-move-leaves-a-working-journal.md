# A refused move leaves a journal that credits a thief

**Found by** a model tester, on real processes. A move was refused for a replaced key's early spend. The wallet was started all the same, with no `feed_from`, and credited the false income.

**Cause.** The move makes the journal before this check, and a wallet does not know that it was refused.

**Still open.** No fix was tried. The journal comes first so that the next move can take this one up. Removing it at the refusal would lose that, and miss a move that is killed. It should say that the check is still due.

**Test.** `a_wallet_that_starts_after_a_refused_move_credits_no_thief`, which is expected to fail.
