# A backup with no checkpoints paid a refused transfer

**Found by** a model developer, reading the code, and shown in the simulator.

**Cause.** A log that had saved, and whose state could not be loaded, counted as damaged and not as outdated. It kept all its `pending` chunks over a fetched checkpoint. A backup can be both.

**Fix.** The rule now asks what matters: whether the checkpoint is later than what the log had saved when its chunks were logged. If it is not, no unseen round can have run them.

**Cost.** A sound log that loses its state drops them, if a later checkpoint was certified during the very stall in which they waited.

**Test.** `a_backup_that_has_lost_its_checkpoints_pays_no_refused_transfer`. `a_sound_log_keeps_what_is_pending_although_its_checkpoints_are_gone` has the other side.
