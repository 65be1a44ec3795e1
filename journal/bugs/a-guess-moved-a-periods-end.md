# A guess about the clocks moved a period's end

**Found by** a model developer, reading the code, and by a model tester with an archive. See [stalls-and-leaps.md](stalls-and-leaps.md) and [two-pauses-overlap-statements.md](two-pauses-overlap-statements.md).

**How it showed.** With every clock right, two statements that met in a version 1 stall, or in some pauses of the ledger, had the same payments.

**Cause.** Those leave the same headers as wrong clocks, and the period was widened on that guess.

**Fix.** Only a time that fell, or lies in the future, widens a period. If a doubt from the ledger's height would move an end, the command fails and names both snapshot numbers.
With right clocks, time never falls, so each end of a statement is the first snapshot from its time on. That depends on nothing else, so statements that meet join.

| Option | Verdict |
|---|---|
| Always end where the stamps say | Wrong clocks would move payments to another period without a word. |
| Refuse after a fall too | One stamp from an unset clock lies before every earlier time, so all older periods would be refused. |

**Cost.** A period that 0.6.0 widened for a leap now needs a snapshot number.

**Tests.** `periods_join_or_are_refused_at_a_stall_under_version_1` and `periods_of_an_archive_join_or_are_refused_if_pauses_slow_all_other_stretches_alike` replace two that were expected to fail.
Those asked for an answer at a time where no answer is right for both causes. The new ones try every period, and allow a refusal only within the pause, or within the stall and nearly as long after it.

**Not mended.** A first stamp that is a day behind raises no doubt. A refusal there would strike every period that ends in a pause of the ledger, which
`periods_join_across_any_two_faults_that_leave_the_clocks_right` rules out. Such statements do join.
