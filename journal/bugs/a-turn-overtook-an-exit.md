# An exit waited for ever once a turn had replaced its key

**Found by** a model tester, reading the code.

**How it showed.** `exit` began with a head key that an amendment was replacing. The turn reached the ledger before the close, and the command then waited in silence.

**Cause.** Only the forecast asked whether the key can close.

**Fix.** It asks at every view, and fails with the same advice.

**Test.** `an_exit_whose_key_a_turn_replaces_before_its_close_lands_says_so`, which failed before.
