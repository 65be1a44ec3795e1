# A peer kept a group from ever closing

**Found by** a model tester, with a lying peer: 300 blocks into a limit of 30, after 20 elections, the head was open.

**Cause.** A leader stepped down when shown its own word as a later term, and each term counted anew.

**Fix.** It ignores its own word, and [the count is logged](../decisions/deciding-a-close.md). A leader logs it at once if it starts with work waiting, as its term may end within the second.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `no_change_of_leader_begins_the_count_anew` and `a_restart_keeps_the_count_and_adds_nothing_for_the_time_between`.
