# History that was said to be gone hid a replaced key's early spend

**Found by** a model tester, on real processes. Another firm's member answered `pruned` once, while `wallet move` looked for early spends. The move passed, and the feed later credited 1,000 that a thief had taken back.

**Cause.** The search took a gap for rounds with no spend.

**Fix.** A gap counts as a spend at its end, so both commands refuse, and print a `feed_from`.

**Cost.** An account with a replaced key needs a `feed_from` to move into a head whose early history is truly gone.

**Test.** `history_that_is_said_to_be_gone_hides_no_early_spend`. Its gap is in a member's index of payments, and the tester's was in its rounds.
