# A leaver's whole archive was called short

**Found by** a model tester, on real processes.

**How it showed.** A head settled on the last header before a firm's leaving took effect. `archive save` at that firm failed, and said to get later snapshots from a member. There were none.

**Cause.** The command failed at every firm that has left, also once it had proven that the archive ends with the settlement.

**Fix.** It says so only if the archive has no such end. That costs nothing.

**Test.** `a_leaver_archives_all_of_a_head_that_settled_at_its_turn`, seen to fail with that message.
