# A firm that returned made no reserve

**Found by** a model tester, with real processes. [The fix for leavers' fuel](those-who-stayed-burnt-a-leavers-fuel.md) had brought it in.

**How it showed.** A firm left, and later came back with the same funds key. Its node never split its one fuel entry, so nobody could approve its joining.

**Cause.** A guard counted as a joiner's only before its firm's first seat, and so this one counted as a leaver's.

**Fix.** It goes by the first seat of its head key, which is new when a firm returns. So do the terms that it last agreed to.

Any later seat of the firm would have been simpler. But a node restarts with the manifests that it has stored, and those who stay can announce a leaver's old card.

**Cost.** None.

**Tests.** `a_firm_that_returns_makes_its_reserve` and `a_leavers_old_card_does_not_make_it_a_joiner`.
