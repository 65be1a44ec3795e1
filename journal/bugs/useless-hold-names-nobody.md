# A stall named nobody

**Found by** a model tester, with a lying peer that held a snapshot whose certificate it never showed.

**Cause.** Any hold above the saved snapshot paid the debt, though only one that reaches a known certificate saves anything.

**Fix.** It is owed until it does.

**Test.** `a_hold_below_every_certificate_that_was_shown_is_still_owed`.
