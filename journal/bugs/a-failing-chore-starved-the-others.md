# A failing chore starved the others

**Found by** a model tester, on real processes. After an outage of the store had filled the disk, the parts were uploaded and put in the trash, and stayed there. The member stayed halted.

**Cause.** History's chores ran in a row, and the first error ended the step. Ending an overdue part failed for want of room, just before the chore that frees room.

**Fix.** Each timed chore reports its own error, and the step goes on. In the store's two lists of chores, the later ones get up to 100 steps before an error is returned. Returning success whenever a later chore had work was rejected: a volume that keeps failing leaves waste to clear each time, so its error would never have shown. Trash or waste that cannot be deleted goes to the back of its queue.

**Cost.** None.

**Tests.** `a_chore_that_fails_is_reported_and_holds_up_no_other` has the store's lists. The node's timed chores have no test of their own, and were checked with the tester's case, which needs a small file system. A test that put a folder in place of the ended part's draft did not bring the fault about.
