# The feed lost a reused address's payments at a return to an earlier key

**Found by** a model tester, on real processes.

**How it showed.** An account went from A to B, C, A and B again. What A took in during its second turn was in no feed, with no error.

**Cause.** A reuse counts only up to the move to the present address, and that was taken to be the first ever: here A to B, at the very start.

**Fix.** It is the sweep that began the present address's latest turn. No thief can start a new turn, as that takes a sweep away from the present address.

**Cost.** None.

**Test.** `a_reused_address_keeps_its_feed_if_the_next_key_is_an_earlier_one_too`.
