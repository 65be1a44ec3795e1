# An exit waited for ever once a turn had replaced its key

**Found by** a model tester, reading the code.

**How it showed.** `exit` began with a head key that an amendment was replacing. The turn reached the ledger before the close, and the command then waited in silence.

**Cause.** Only the forecast asked whether the key can close.

**Fix.** It asks at every view, and fails with the same advice.

That made it quit when a rollback erased a peer's close for one block, as another model tester showed on real processes. Once it has seen a close, it now waits for the next.

**Tests.** `an_exit_whose_key_a_turn_replaces_before_its_close_lands_says_so` and `an_exit_with_a_replaced_key_waits_for_a_close_that_a_rollback_has_erased`. Each failed before its fix.
