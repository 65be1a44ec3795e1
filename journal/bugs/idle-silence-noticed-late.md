# An idle head noticed silence after 24 s

**Found by** a model tester, on real processes.

**Cause.** A ping goes out just after a multiple of half its gap, and the next was rounded up. So each gap of 4 s took 6. The simulator wakes on time, and never showed it.

**Fix.** It is rounded to the nearest. The gap in a stall is now written as the 1.5 s that it was.

**Test.** `an_idle_link_is_given_up_within_twenty_seconds_though_every_wake_up_is_late`.

**Cost.** Half as many idle pings again.
