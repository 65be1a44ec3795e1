# A liar's own contests burnt an exit's fuel

**Found by** a model tester of [the fix before it](an-exit-weighed-a-gain-against-its-own-kit.md), on real processes. No release has it.

**How it showed.** A cheat contested with a snapshot in which the member had little, and its source then showed a later one. `exit` paid a fee every two blocks, until all 12 were gone, and was paid 20,001 of 90,000,000.
In a second case the newest certificate paid as much as the ledger's, so it got no last turn. The cheat then contested in the last block with one in between, and the member got 1 of 50,000,000.

**Cause.** The fix before had replaced one measure by the other. A gain over the ledger can be made again and again by the cheat, and a gain over `exit`'s own best can be hidden by it.

**Fix.** Both count. Only a gain over its own best is contested at once, as in 0.8.0. A gain over the ledger earns the source's turns, the last included.

Undoing all the changes to contests was the other option. We kept them, as all nine of the two testers' scripts now pass, and the old rules lose three of those.

**Cost.** A cheat that contests itself can make a head with only the coin cost `exit` three contests for each source.

**Tests.** `a_liars_own_contests_earn_it_only_turns` and `a_gain_over_its_own_best_is_used_at_once_though_the_ledger_pays_as_much` cover the rule. Only the tester's scripts ran it in the command.
