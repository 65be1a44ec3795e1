# `archive save --follow` never ended at a firm that had left

**Found by** a model tester, on real processes.

**How it showed.** The command warned once and ran on past the turn and the settlement, with its last rounds unwritten.

**Cause.** Only a single `save` asked whether the firm had left. A leaver's node never shows the settlement, for which `--follow` waited.

**Fix.** It now ends there as a single `save` does. That costs one more status request every 250 ms.

**Test.** `a_followed_archive_ends_when_its_firm_has_left`. It was not run without the fix, but the tester's script was.
