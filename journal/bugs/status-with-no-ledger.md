# A node that started with no ledger said false things

**Found by** a model tester, in a browser: it blamed every peer, called a funded head not yet open, and a settled one closing. A restart also forgot who had closed.

**Cause.** No view counted as a sound one that showed no head. The final `Settle` and peers' reasons were only in memory.

**Fix.** With no current view it blames no linked peer, and a head that has run a round is open. Both facts are logged.

**Test.** `crates/sim/tests/sim/reporting.rs`.
