# A ledger outage at the settlement ends `archive save --follow`

**Found by** a model tester, on real processes. It is still open.

**How it showed.** The main ledger was away just as the command heard of the settlement. It exited with 1, and left the archive with no `settlement.json`.

**Cause.** The archiver's `may_pass` knows the member's passing errors, and not the ledger's. No fix has been tried.

**Until it is fixed.** Run the command again once the ledger is back.

**Test.** `a_followed_archive_outlasts_a_ledger_outage_at_the_settlement` is expected to fail. A relay stops the ledger before it passes on the member's status, so no timing decides it.
