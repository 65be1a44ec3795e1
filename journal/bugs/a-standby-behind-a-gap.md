# A standby behind a gap read nothing

**Found by** a model tester, on real processes.

**How it showed.** A wallet came back as the standby after its bookmark had expired. It learned no more ids, and called an order `pending` that its partner had paid.

**Cause.** At a gap, a wallet waits for its next listing, as intact entries would show that nothing was paid there. A standby makes none.

**Fix.** It asks for those entries every two seconds, and notes the gap once one is spent. Noting it at once was dropped: every wallet with a partner starts as a standby, and would lose that proof.

**Test.** `a_standby_that_returns_after_history_has_gone_reads_on`.
