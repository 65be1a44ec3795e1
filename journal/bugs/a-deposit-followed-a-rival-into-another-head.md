# `deposit` followed a rival into another head

**Found by** a model tester, reading the code.

**How it showed.** A thief of the account's key displaced a queued deposit with one into another head, under the same id. The command said "another run has made this deposit", and followed it until its time ran out.

**Cause.** Only the look-up at the start checked the head.

**Fix.** One function checks head and order, for both.

**Cost.** None.

**Test.** `a_thiefs_deposit_into_another_head_does_not_stand_for_an_id`, whose new first half failed before the fix.
