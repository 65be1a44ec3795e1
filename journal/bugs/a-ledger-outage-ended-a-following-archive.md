# A ledger outage ended `archive save --follow`

**Found by** a model tester, on real processes.

**How it showed.** If the ledger was away when the command heard of the settlement, it exited, and the archive had no `settlement.json`.

**Cause.** Only the member's errors counted as passing.

**Fix.** It also asks again while the ledger is unreachable or answers with a server error, in its last catching up too. That costs nothing.

**Tests.** `a_following_archive_outlasts_the_ledgers_absence_at_the_settlement` for the library, and `archive_outages.rs` for the command. Both were seen to fail.
