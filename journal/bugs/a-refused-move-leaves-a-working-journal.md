# A refused move leaves a journal that credits a thief

**Found by** a model tester, on real processes. A move was refused for a replaced key's early spend. The wallet was started all the same, with no `feed_from`, and credited the false income.

**Cause.** The move makes the journal before this check, and a wallet does not know that it was refused.

**Fix.** The journal still comes first, so that the next move can take this one up. But no wallet starts on it until the move's mark is on the ledger, which follows every check. An account with a replaced key also has no feed until its own owner's move has passed, and the journal keeps that move's `feed_from`. A standby's `init --after` now looks for spends from before the balances came, so its file cannot lack the setting.

**Options.** Making the journal last is simpler, but misses a second owner, whose check comes while the wallet already runs.

**Test.** `a_wallet_that_starts_after_a_refused_move_credits_no_thief`, which failed before the fix, and its neighbours in `unfinished_moves.rs`.
