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

## Again, from a quiet head's archive

A model tester then paused the ledger in every long stretch but one. An archive has no block time, so the fastest other stretch gave half the true pace,
and the one plain stretch seemed to make up for the leap. Three payments were in two statements.

Now a pace that is taken from headers alone counts only if a second stretch is within an eighth of it. Taking it from stretches of under 20 blocks was rejected:
a block more or less moves those too much, and each short stall would hide wrong clocks.

**Cost.** In an archive with no two such stretches, wrong clocks that never fell go unseen. Pauses that slow all other stretches alike still look like wrong clocks, as the headers are the same.

**Test.** `periods_of_a_quiet_head_join_although_only_one_stretch_has_no_pause`, which failed first.

What was left is now refused: see [a-guess-moved-a-periods-end.md](a-guess-moved-a-periods-end.md).
