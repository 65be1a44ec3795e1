# A restart forgot a postponement

**Found by** a model tester, on real processes: the node closed 38 blocks into a postponement of 10,000. Others showed it void with no view of the ledger, and cut short by a stuck URL.

**Cause.** It was a height in memory, taken from whatever tip the node had.

**Fix.** It is logged, and confirmed once durable. With no lease it is logged as a length, and runs from the next lease. Refusing it then was the other option, but the close could come before the operator's second try.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `a_postponement_outlasts_a_power_cut_and_then_runs_out`, `one_ordered_with_no_view_of_the_ledger_runs_from_the_next_view` and `a_stuck_url_at_a_start_shortens_no_postponement`.
