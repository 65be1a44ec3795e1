# Commands exited 0 when their result was lost

**Found by** a model tester, on real processes.

**How it showed.** `receipt get ID > FILE` on a full disk wrote nothing, said nothing, and succeeded.

**Cause.** Every error of standard output was ignored, to put up with `| head`.

**Fix.** Only a broken pipe is. After any other error the command finishes its work, and fails. A failed command invites a rerun, so `pay`, `withdraw` and `deposit` then keep their journal entry, and the rerun pays nothing.

**Test.** `a_result_that_cannot_be_written_is_a_failure_and_the_rerun_pays_nothing`.
