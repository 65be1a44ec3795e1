# `pay` outwaited its time-out on one dead connection

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** `pay --timeout 2` took 30 s when the connection of its read died, and new ones worked.

**Cause.** So that a stalled member could say whom it awaits, the command waited for as long as the member answered its status.

**Fix.** The read gets `--timeout` like any other call. A first fix gave it 6 s more, by when a member has failed a stalled read and named whom it awaits. That is not needed:
a command that gives up prints the member's status, which names them after one second. The browser test now looks for the name there.

**Test.** `a_commands_time_out_covers_a_dead_read_though_the_member_answers_others`.
