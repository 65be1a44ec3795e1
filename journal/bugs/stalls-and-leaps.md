# Statements overlapped after a stall

**Found by** a model tester, who kept a member down for 60 blocks across a period's end.

**How it showed.** Two statements in a row had the same ten payments, and the first blamed the clocks.

**Cause.** A round that waits has the time of the stall's start and the height of its end. So up to the next round, time leaps and the height does not,
which was the test for a wrong clock. Our own test showed the same for a pause of the ledger.

**Fix.** Under version 2, a false time either falls, or is put right in an idle stretch, where the height then makes up for the leap. So a leap is doubtful only
if such a stretch follows it, up to the present, and none came in the 64 rounds before it. The later of the two periods now names the snapshots too.

Dropping the test for version 2 was rejected, as that one real fault would then go unseen.

**Tests.** `periods_join_across_stalls_and_a_pause_of_the_ledger` and `clocks_that_were_put_right_in_an_idle_time_are_named_on_both_sides`, in `crates/reconcile`.

## Under version 1

A model developer saw in the code that a stall there still makes statements overlap. A version 1 time cannot fall, so clocks that are behind leave what a stall leaves:
time stands still while the height goes on, and then leaps. No rule can tell the two apart, and one that joins the periods would leave payments out of
their true period without a word. So the overlap stays, and the shared snapshots are named.

Not doubting the leap after a standstill would narrow the overlap, but not end it, and would hide a true error in the 64 rounds after a stall. It was not built.

Such a period is now refused: see [a-guess-moved-a-periods-end.md](a-guess-moved-a-periods-end.md).
