# A lying source burnt an exit's fuel with cents

**Found by** a model tester, on real processes, with a stand-in for a node.

**How it showed.** A source showed 30 true certificates one by one, each with 0.01 EUR more. `exit` forecast fees of 20,000, and paid 320,000.

**Cause.** A certificate that gains more than its fee [needs no turn](exit-pays-for-each-certificate.md). Nothing prices another asset in the coin, so its least deposit counted as worth any fee.

**First fix.** Only a gain in the coin needs no turn. One in another asset took the source's two turns, and two more near the window's end. So cents still cost four contests.

**Fix.** A gain is *small* if it is under one whole unit and no more base units than the fee, or under the asset's least deposit. A source's small gains get two contests in all.
The guess can be wrong, as for half a bar of gold, so it must never drop a gain. In a head with assets those two turns are therefore mid-window and the last, 4 blocks before the end. A wrong guess costs only the margin against a rollback of those blocks.
Other gains keep their four turns, which small ones cannot use up. A node made the same mistake in its last 13 blocks, and goes by the same measure now.

Turns had been given only after all sources had answered, so one that hung could make another miss the last. They now come with each block.

**What no rule can do.** A certificate is safe from floods with rollbacks only if it is offered by mid-window, safe from one rollback only by 15 blocks before the end, and of any use only before the end.
So a source that rises before each of these needs three contests, if its gains are real. One yen and one bar of gold are the same bytes, and only the members can tell them apart, by the asset's least deposit. Gains that are not small by these measures can still cost four.

**Options not taken.** Two early turns for all would lose an honest source's third gain. Comparing only base units with the fee takes a bar of gold for a trifle. A share of the head's holdings does that to a fortune in a large head.

**Cost.** In a head with assets, a source's first small gain waits until mid-window, and its second until 4 blocks are left.

**Tests.** `cents_that_are_shown_one_by_one_cost_two_contests_and_are_all_paid`, on processes, and `worthless_gains_in_another_asset_cost_two_contests_at_most`.

**Still open.** Whole units of a cheap asset are not small, so they cost four contests. `whole_units_of_a_cheap_asset_cost_two_contests_at_most` shows that on the rule for turns, and is expected to fail.
