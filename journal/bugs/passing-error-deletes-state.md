# A passing error at load deleted sound checkpoints

**Found by** a model tester, on real processes: one start with too many open files left it with no entries.

**Cause.** The load took every error for damage.

**Fix.** It is retried, without end. What cannot be restored is renamed `aside-*`. A file that stays denied is set aside too, but only while someone is linked who could send it. A failed read is tried twice before it counts as damage.

**Test.** `crates/sim/tests/sim/passing_errors.rs`.
