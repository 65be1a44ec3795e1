# A member's rate limit counted as silence

**Found by** a model tester, on real processes.

**How it showed.** One member listed no entries, and the honest one limited the wallet's rate. Covered orders failed with `insufficient_funds` within 0.1 s. The liar could also bring that about by stalling the head for 7 s. And a wallet whose two honest members both had a limit never paid.

**Cause.** A second opinion was given up at its first error. And since an earlier fix, a wallet with several members waited out no limit, so each 429 also dropped its connection.

**Fix.** A second opinion is asked again after `rate_limited`, `busy` or `stalled`, for up to a minute more. A question skips a limit only while another node has not lately failed. The connection's own questions always wait.

**Cost.** A liar that says so for ever puts off a true failure by that minute.

**Left.** A liar that stalls the head for over that minute still fails the order. Time in a stall should not count, but the wallet needs proof of the stall, or a liar's `stalled` would put a failure off for ever. `a_second_opinion_outlasts_any_stall` is expected to fail.

**Test.** `a_member_that_puts_a_question_off_is_waited_for_but_not_for_ever`, `a_wallet_pays_and_reads_although_each_of_its_members_limits_its_rate`.
