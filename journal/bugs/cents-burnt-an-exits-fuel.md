# A lying source burnt an exit's fuel with cents

**Found by** a model tester, on real processes, with a stand-in for a node.

**How it showed.** A source showed 30 true certificates one by one, each with 0.01 EUR more. `exit` forecast fees of 20,000, and paid 320,000.

**Cause.** A certificate that gains more than its fee [needs no turn](exit-pays-for-each-certificate.md). Nothing prices another asset in the coin, so its least deposit counted as worth any fee.

**First fix.** Only a gain in the coin needs no turn. One in another asset took the source's two turns, and two more near the window's end. So cents still cost four contests.

**Second fix, undone.** Gains that looked *small* got two contests, at mid-window and 4 blocks before the end. But half a bar of gold looks small too, and [one rollback could then erase it](a-rollback-erased-a-small-gain.md).

**Fix.** A gain in another asset, of any size, has three turns: mid-window, and 15 and 4 blocks before the end. The turn "at any time" is gone, as mid-window is just as safe under the assumptions. That took a cheap asset's whole units from four contests to three.

Turns had been given only after all sources had answered, so one that hung could make another miss the last. They now come with each block.

**Why no rule can do with two.** A certificate is safe from floods with rollbacks only if it is offered by mid-window, safe from one rollback only about 15 blocks before the end, and of any use only before the end.
Take an honest source that rises once before each of these moments, and after the one before. At each, `exit` cannot know whether more will come, so to skip a contest is to risk that gain. Real gains thus need three contests.
A liar can show the very same bytes: one yen and one bar of gold differ only in a price, which neither the manifest nor the ledger has. So it gets three as well.

**Options not taken.**

- *Two turns for all.* Whichever is dropped, an honest source's gain is lost in the case that the turn was for.
- *A guess at the price.* Base units against the fee take a bar of gold for a trifle. A share of the head's holdings does that to a fortune in a large head. The least deposit is a bound on spam, and may be far over a fee.
- *Distrust of a source that has risen twice.* An honest node that catches up does that too.
- *A price that the operator gives.* It would work, but is a new option, and mends nothing for those who leave it out.

**Cost.** A source's first gain in another asset waits until mid-window. An `exit` that is interrupted before then must find it at the source again.

**Tests.** `cents_that_are_shown_one_by_one_outlast_the_deepest_rollback_and_cost_three_contests`, on processes, and `gains_in_another_asset_that_are_shown_one_by_one_cost_three_contests`.

**Still open.** A liar costs one contest more than it does with the coin. Three tests ask for two, and are expected to fail: `cents_that_are_shown_one_by_one_cost_two_contests_and_are_all_paid`,
`worthless_gains_in_another_asset_cost_two_contests_at_most` and `whole_units_of_a_cheap_asset_cost_two_contests_at_most`.
