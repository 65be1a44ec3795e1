# A firm that had left could not read its own history

**Found by** a model tester, on real processes.

**How it showed.** Its node refused look-ups, receipts and archives for good, also for snapshots that it had signed.

**Cause.** The fix in `a-leaver-still-answered.md` refused by route, and not by snapshot.

**Fix.** Once it has left, the server finds the last snapshot before the agreement in history, and takes that for the saved one. Reads of the present stay refused. Its last part of history ends at once, so that its object store gets that too. Logging that number would not have helped a firm that left under 0.8.0.

**Cost.** None.

**Tests.** `a_firm_that_has_left_shows_its_history_up_to_the_agreement`.
