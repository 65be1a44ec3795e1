# Nobody could fetch from a leaver after the turn

**Found by** a model tester, on real processes.

**How it showed.** The only stayer lost its disk at the turn, with the joiner behind. The leaver had every round, and the head never saved again.

**Cause.** A node that sees the turn links only under the new manifest.

**Fix.** Until the new members have signed a header, a leaver is a source of last resort. The stayer calls it as a guest under the old manifest, which a leaver already admits. Lingering under the old manifest would help only if the leaver were up just then.

**Cost.** A leaver that is gone costs a member that catches up one time-out per pass through its sources.

**Tests.** `stayers_that_lose_their_disks_at_the_turn_fetch_from_the_leaver`, with the mutant `ask-no-leaver`, and `a_leaver_that_never_answers_keeps_them_from_no_exit`.
