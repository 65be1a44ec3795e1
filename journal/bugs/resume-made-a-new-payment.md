# `--resume` made a new payment when it found none to resume

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A payment timed out and was saved. After a change of key the user ran it again with `--resume`. The new key has a journal of its own by default, so it was paid twice.

**Cause.** `--resume` only lifted the ten-minute guard. An earlier fix looked for the payment under former keys, but only in the same journal.

**Fix.** With no record to take up, it fails.

**Test.** `resuming_a_payment_that_the_journal_does_not_have_pays_nothing`.
