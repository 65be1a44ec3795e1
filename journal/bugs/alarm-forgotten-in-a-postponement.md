# A postponement let a node sign after an erased final block

**Found by** a model tester, on real processes, trying to break the rule for closes.

**Cause.** The postponement held that close back too, and only the `Closing` record had made the halt last.

**Fix.** A postponement holds back only a stall's close. Under another hold the reason is logged, and halts every later process.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `an_erased_final_block_waits_for_no_postponement_and_is_not_forgotten`.
