# A watchtower on a full disk exited 1 on SIGTERM

**Found by** a model tester, on real processes with a full file system.

**Cause.** A stop forgave a last kit whose write hung, but not one whose write failed.

**Fix.** It warns, and exits 0. The vault has every certificate that the watchtower confirmed.

**Cost.** None.

**Test.** `a_watchtower_that_cannot_write_its_kit_still_stops_cleanly`.
