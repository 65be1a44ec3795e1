# A replaced key forged income in the next head

**Found by** a model tester, on real processes. Before the move, a thief paid 1,000 to a customer in the new head, and took it back with the account's first key, five times. The webhook then posted 5,000.

**Cause.** The first key is good in a new head until the move replaces it there, and a feed starts at the head's first snapshot.

**Fix.** Once such an account has its key, `wallet move` and `init --after` read its history in the new head. If it has spent, they refuse until its table has a `feed_from`, which they print.

**Options.** Starting every such feed at the move would hide honest early payments, though without a spend they are all still there. Noting the start in the journal would lose it with that journal, and leave the standby without it. The setting is a cursor with its head's mark, so one that stays in the file hides nothing in a later head.

**Cost.** One read of the new head's history for each account whose key was replaced. A spend in history that is gone is not seen, but the payments before it are gone too.

**Test.** `a_replaced_key_has_nothing_credited_that_it_took_back_before_the_move`.
