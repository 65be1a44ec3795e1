# A fast clock locked lapsed reservations

**Found by** a model tester, on real processes.

**How it showed.** The wallet's clock was a day ahead while a reservation lapsed. The money stayed locked, also after a restart with the right clock.

**Cause.** The wallet dated its take-back by its own clock, and a link waits until the head's has reached its date. [Tokens had the same mistake](a-fast-clock-stopped-changes-of-tokens.md).

**Fix.** Both get their date from the head's clock, through one function. A start drops any take-back that an earlier release has dated ahead, so that it is made anew.

**Test.** `a_take_back_is_dated_by_the_heads_clock`.
