# A move ignored the store's checkpoint

**Found by** a model tester, on real processes. With `keep_days`, `wallet move --archive STORE` said "it starts at snapshot 76, and lacks 1", while `claim --archive` paid from the same folder. So did `claim --all` in an open head.

**Cause.** Three functions rebuilt a state from an archive, and only the one for pages had been taught about the store's checkpoint. The move also opened the archive in the way that refuses a stray old part.

**Fix.** All three go through one function. Passing the checkpoint on was not enough, though. The ledger checks pages and lists, but nothing checks a move, and a header has only each owner's total. A store could have given one account's money to another, and every later round would still have run. So a move takes the checkpoint only if a header on the way to the settlement has its digest.

**Cost.** If the head settles before its members have agreed on that checkpoint, the move needs a member's data folder or another archive, and says so.

**Test.** `a_store_with_a_limit_on_age_gives_the_whole_state_and_cannot_forge_it`, which failed first with the tester's words.
