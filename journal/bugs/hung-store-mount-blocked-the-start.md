# A hung mount of the object store blocked the start

**Found by** two model testers, on real processes, who each restarted a node while the mount of its `history.folder` did not answer.

**How it showed.** The node hung with no log line and no guard. A peer's stale close won, and a saved 900,000 was lost.

**Cause.** An earlier fix of ours: the check that the store is outside `data` read every link in both paths, before anything else ran. So did each reload.

**Fix.** The links are read on a thread of their own. After a second the paths are compared as text. Reading links only under `--check` was
rejected, as a start would then take a store that a link puts inside `data`.

**Cost.** While the mount hangs, each start and reload takes a second more, and leaves one thread waiting.

**Test.** `a_mount_that_hangs_does_not_hold_up_the_check`, in `crates/node`.
