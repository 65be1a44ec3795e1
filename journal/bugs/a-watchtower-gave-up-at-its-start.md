# A watchtower gave up on read errors at its start

**Found by** a model tester, reading the code.

**How it showed.** If it could read neither its vault nor its kit, it exited. A node waits.

**Cause.** It took "no certificate read" for "nothing to guard".

**Fix.** Only a new folder must open at once. With any other it runs, says that it is not ready, and tries again each second.

**Cost.** Wrong permissions on an existing vault now show in the log and in `/readyz`, and no longer as a failed start.

**Tests.** `a_watchtower_that_can_read_neither_vault_nor_kit_at_its_start_waits_for_them`.
