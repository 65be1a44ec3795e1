# `archive save --follow` ended as the head settled

**Found by** a model tester, on real processes.

**How it showed.** The head closed in the middle of a round, and the settlement became final while the command was reading. It exited 1 and said to set `--ledger`, which was set. The archive lacked its last 64 snapshots and the settlement.

**Cause.** It asked the ledger only if the member's earlier status had said `settled`. Only the settlement shows that such a last snapshot is saved.

**Fix.** If a proof fails and no settlement is known, it asks the ledger, and tries again with what that shows.

**Cost.** None.

**Test.** `a_following_archive_outlasts_a_settlement_that_comes_while_it_reads`.
