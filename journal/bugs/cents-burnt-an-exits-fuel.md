# A lying source burnt an exit's fuel with cents

**Found by** a model tester, on real processes, with a stand-in for a node.

**How it showed.** A source showed 30 true certificates one by one, each with 0.01 EUR more. `exit` forecast fees of 20,000, and paid 320,000.

**Cause.** A certificate that gains more than its fee [needs no turn](exit-pays-for-each-certificate.md). Nothing prices another asset in the coin, so its least deposit counted as worth any fee.

**Fix.** Only a gain in the coin needs no turn. One in another asset takes the source's two turns, and has two more near the window's end.

**Options not taken.** With only two turns, an honest source that had used them would lose a fortune in an asset, which looks just like a cent. Comparing base units with the fee would lose one bar of gold.
A node makes the same guess, but only in the last 13 blocks, where waiting risks a rollback, and it keeps four fees.

**Still open.** A liar should get two contests at most. It can still cost four, and pays at least the least deposit for the last two.
`worthless_gains_in_another_asset_cost_two_contests_at_most` is expected to fail.

**Cost.** An honest source's third gain waits until 15 blocks are left.

**Test.** `gains_in_another_asset_that_are_shown_one_by_one_cost_four_contests`.
