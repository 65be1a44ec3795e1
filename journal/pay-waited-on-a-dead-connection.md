# `pay` outwaited its time-out on one dead connection

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** `pay --timeout 2` took 30 s when the connection of its read died, and new ones worked.

**Cause.** So that a stalled member could say whom it awaits, the command waited for as long as the member answered its status.

**Fix.** It waits at most 6 s more, by when a member has failed any stalled read.

**Test.** `a_call_on_a_dead_connection_ends_though_the_member_answers_others`.
