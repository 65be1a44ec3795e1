# A replaced process closed the healthy head

**Found by** a model tester, on real processes: the old process was `halted`, and closed at the stall limit while its successor saved. Another showed the same after a restart behind a firewall.

**Cause.** Its open work could never end, and the decision ignored the fence, which was also only in memory.

**Fix.** A fenced process starts no close, and logs a doubt that only its peers can end.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `a_replaced_process_leaves_the_head_open_however_long_it_slept` and `nor_does_it_close_once_it_is_restarted_with_no_link`.
