# A member stayed halted after the trouble had passed

**Found by** a model tester, on real processes: too many open files, for 3 s, stopped the head until a restart.

**Cause.** Any error of upkeep or of a checkpoint halted for good.

**Fix.** Upkeep is retried, and its success ends the halt. A checkpoint is tried again once the disk has room, by loading the state anew, as an image is given out only once.

**Test.** `a_member_signs_again_once_its_upkeep_or_its_checkpoint_can_be_written`.

**Still open.** A failed write of the log needs a restart. The store would have to be opened again under every thread that uses it. That was not built.
