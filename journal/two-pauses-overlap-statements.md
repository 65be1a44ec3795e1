# Statements overlapped after two pauses of the ledger

**Found by** a model tester, on real processes, who stopped the ledger twice for 40 blocks with every clock right.

**How it showed.** 13 payments were in two statements, and the command blamed the clocks.

**Cause.** A leap counted as false if the height later made up for it, at a pace taken over the whole history. Any other pause lowered that pace, so
plain trading seemed to make up for the leap. Trying all pairs of faults showed two more routes: a later stall, and members cut off from a ledger that goes on.

**Fix.** The pace is the fastest of the other stretches, or the ledger's own block time if that is faster, plus an eighth. The height must make up for the leap between two
snapshots in a row. That step does not count if time catches up right after it, as in a stall, or if the height stood still right before it, as in a cut.

| Option | Verdict |
|---|---|
| The ledger's block time alone | An archive has none, and it can be changed. |
| No doubt from leaps under version 2 | Clocks that are put right in an idle time would go unseen. |

**Cost.** Wrong clocks go unseen in more cases: if they stamped only one height, or were put right in an idle time over eight times as long as their error.

**Test.** `periods_join_across_any_two_faults_that_leave_the_clocks_right`, in `crates/reconcile`.
