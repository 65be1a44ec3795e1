# A backup brought back an approval that was taken back

**Found by** a model tester, on real processes.

**How it showed.** An operator took an approval back, and its node was later restored. The amendment came about.

**Cause.** The log was believed, though a restored one lacks what came after.

**Fix.** A node that sees a loss of data drops its approval, and logs that before it fetches a round. It keeps the manifest for its guard. The status shows an open seal that still proposes. Taking an approval back starts a round if all peers are linked, which shows a backup to be old. With a peer away it starts none, so it also [leaves a trace on the ledger](../decisions/a-trace-of-a-take-back.md).

**Cost.** An operator approves again after a restore. A take-back costs one routine fee, and after a restart an approval counts two blocks later.

**Tests.** `members::tests::approvals`, with the mutants `trust-a-restored-approval`, `overlook-a-trace` and `take-back-in-silence`.
