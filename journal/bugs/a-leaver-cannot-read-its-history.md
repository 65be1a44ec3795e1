# A firm that has left cannot read its own history

**Found by** a model tester, on real processes.

**How it showed.** Its node refuses look-ups, receipts and archives until the head settles, also for snapshots that it signed.

**Cause.** The fix in `a-leaver-still-answered.md` refuses by route, and not by snapshot.

**Fix.** None yet.

**Cost.** A leaver must save its records before it approves.

**Tests.** None yet.
