# Resends of a rejected backlog were refused for ever

**Found by** a model tester, whose chain of 20,000 `pending` transfers lost its first to a rival.

**How it showed.** A look-up by id said `rejected`. The same bytes got `refused` with `input_missing`, for all but the newest mebibyte.

**Cause.** History read the files of skipped transfers only if it was given no bytes.

**Fix.** A question with bytes that has no final answer also looks in those files, and among the ones that the log still carries. The last file that was read stays in memory, as a backlog is resent in order.

**Cost.** One more look into an index for a transfer that lacks an input, and about 2 MiB.

**Tests.** `a_resend_of_a_rejected_backlog_is_told_what_a_look_up_is`, and `a_resend_gets_the_rejection_that_only_the_log_carries`.
