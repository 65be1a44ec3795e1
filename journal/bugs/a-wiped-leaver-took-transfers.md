# A leaver that lost its disk took transfers again

**Found by** a model tester, reading the code.

**How it showed.** Between the agreement and the announcement, it vouched for snapshots that those who stay could later undo.

**Cause.** Headers name the agreed manifest only by its hash. A member that lacked the manifest assumed that it stays.

**Fix.** It assumes that it leaves, until the ledger or its operator shows it the manifest.

**Cost.** A stayer that loses its disk just then refuses its clients until the announcement.

**Tests.** `a_leaver_that_loses_its_disk_before_the_announcement_still_takes_no_transfer`, with the mutant `assume-that-it-stays`.
