# A refused transfer was saved after a restart or a hand-over

**Found by** a model tester, on real processes: sent once, `pending`, `refused`, and then paid.

**Cause.** Ended transfers stayed in the log's `Pending` records until those were rewritten in bulk, and the refusal waited for no record.

**Fix.** An `Ended` record drops each chunk by its hash, and refusals wait for it. That replaced the bulk rewriting. Filtering by the skipped ids would have dropped a lawful resend.

**Test.** `crates/sim/tests/sim/refusals.rs`. The random worlds check the disk at each such refusal.

**Cost.** One sync before a refusal that follows `pending`.
