# One read that needed no peer closed an idle head

**Found by** a model tester, on real processes.

**How it showed.** With a peer away, one `last_saved` balance, or one read of a credited deposit, began a countdown to a close. Such reads also failed after a restart, or queued behind those that the stall held up.

**Cause.** They waited in the barrier's queue, which pings for whatever is there, and a missing pong is a debt. They shared a token's turns with barrier reads too.

**Fix.** They have a queue, places and turns of their own, and need only a loaded state near the saved snapshot. Deposits and withdrawals are judged by the saved certificate first.

**Options and wrong guesses.** Answering from any loaded state would give 0 from an empty disk, and make the server undo thousands of rounds during a catch-up.

**Cost.** None.

**Tests.** `local_reads` in the simulator, with the mutant `all-reads-ask-peers`.
