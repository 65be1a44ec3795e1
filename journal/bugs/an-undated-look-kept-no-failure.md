# A look with no date was told a failure that was not kept

**Found by** seed 610306214 of the wallets' simulator. It needs a wallet that release 0.9.0 has moved, and a thief with its key.

**What happened.** An order had failed with its head, and a thief paid under its id in the next. The journal knew the order's date from an earlier refusal, so a look with no date was rightly told `failed`.
But the journal kept such a failure only if the look itself had a date. The thief then adopted a book that nobody can read, which put every date in doubt, and the id read `stopped`.

**The fix.** Every failure that is told is kept. That removes a condition, as only a date or a kept failure leads to that answer.

**Test.** `a_failure_that_a_look_with_no_date_was_told_outlasts_a_later_doubt` failed with the old condition.
