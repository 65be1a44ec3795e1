# The last follower never sent the `Settle` of an agreed end

**Found by** a model tester, on real processes: it had the last certificate, said `closing`, and offered nothing for 300 blocks.

**Cause.** A follower ran its guard only after a decision to close, or a close on the ledger. An agreed end has neither.

**Fix.** It also does once its best certificate is the head's last.

**Test.** `the_last_follower_settles_a_head_that_all_have_agreed_to_end`, which fails without the rule.
