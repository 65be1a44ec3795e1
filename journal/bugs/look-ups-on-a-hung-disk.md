# Look-ups on a hung disk had no deadline

**Found by** a model tester, on real processes.

**How it showed.** On a lone node whose disk hung, a balance failed with `stalled` after 5 s. A look-up or a receipt took the server's 20 s and said `busy`. A resend of a saved transfer got no answer.

**Cause.** Only reads that waited for the barrier had a deadline, and not those that waited for history. Nor has `Task::Judge` one.

**Fix.** Once the log's syncs show that the disk has hung, look-ups fail as other reads do. Their jobs count against the limit on reads until they end, so retries cannot pile up.

**Still open.** If only reads hang, nothing tells that from a slow disk, where a deadline could fail every try of a look-up that now succeeds.
A resend cannot be refused, as it may be saved. Answering it `unknown` needs a clock on each batch of verdicts, and a way to drop the late ones. That was not tried. Neither gives a wrong answer.

**Tests.** `a_look_up_on_a_hung_disk_fails_in_time_and_its_late_result_is_dropped`, which failed before.
`a_look_up_fails_in_time_if_only_reads_hang` and `a_resend_on_a_hung_disk_is_answered_in_time` are expected to fail.

**Cost.** None on a disk that answers.
