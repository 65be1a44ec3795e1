# Half a second of read errors in the log lost a payment

**Found by** a model tester, on real processes, who tried [the second fix](more-passing-read-errors.md).

**How it showed.** A node was killed just after a payment of 900,000, so its kit lacked it. At its start the newest segment gave errors for 0.5 s. It saved a second chain with a peer on an old backup, and the head settled on that.

**Cause.** A start waited only for the kit. It set a segment aside at the first error, and the new chain had outnumbered the hidden certificate before the second look.

**Fix.** A start reads the log again for up to 10 s while a segment gives errors, and the early guard runs meanwhile. The wait is inside the store's opening: a trial read before it could succeed, and the real one fail. Errors that last longer [came next](lasting-read-errors-at-a-start.md).

**Cost.** A bad block in the newest segment makes one start 10 s longer, on top of any wait for the kit.

**Test.** `a_start_that_waits_out_read_errors_loses_nothing` covers the store. That the node waits was checked only with the tester's script.
