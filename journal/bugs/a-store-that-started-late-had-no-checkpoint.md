# A store whose history started late had no checkpoint

**Found by** a model tester, on real processes.

**How it showed.** A firm with a store and no `keep_days` joined peers whose early history had expired. With every data folder lost, `claim --archive` paid an outside owner 0 of 777.

**Cause.** Only a node's own expiry made it store a checkpoint. The rule is wider: a store needs one whenever it cannot replay from the first round.

**Fix.** It also gets one, without waiting for the daily audit, once the base checkpoint lies past rounds that are lost for good. That costs such a store the room for one checkpoint.

**Test.** `a_store_whose_history_starts_late_gives_the_whole_state`. It was not run without the fix. The tester's script failed before the fix, and passes now.
