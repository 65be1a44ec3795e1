# One rollback could erase a gain that looked small

**Found by** a model, reading [our own fix for cents](cents-burnt-an-exits-fuel.md) against the promise that an exit outlasts rollbacks. No release had it in `exit` or in nodes.

**How it showed.** In a head with assets, `exit` knew a source's second gain of under one whole unit by mid-window, and kept it until 4 blocks were left. A rollback of those blocks ended the window without it.
A node did the same with a small gain that came just after its turn at 14 blocks, and a watchtower with any gain.

**Cause.** The fix saved a fee by giving up the turn that outlasts a rollback. It went by a guess at the gain's worth, and half a bar of gold looks like 50 cents.

**Fix.** No guess decides about a gain that is known in time.

- `exit` gives every certificate a turn at mid-window and one 15 blocks before the end, and a gain in another asset a third at 4. With the coin alone the two turns had been earlier, so a third rise under the fee was dropped.
- A rollback that winds the window back gives a source its later turns back.
- A guard remembers the highest gain that it knew with 12 blocks left, which is the last moment at which a contest outlasts the longest replacement. From 13 on it offers that whenever the ledger lacks it.
  Offering it only once was not enough: after a shallow rollback it would wait for the last turn, which the next rollback can erase.
- The last fee goes to a small gain too, as `Settle` has no deadline.

**A slip.** A model tester showed on real processes that this fix let a liar burn all of a watchtower's 112 fees, and then rob its member. We had taken each number of blocks left to come once, but a bought block puts it back to 13.
A guard now counts its two contests after the safe turn, and `exit` takes only a rise above 13 for a rollback.
The same tester then found three more:

| Flaw | Fix |
|---|---|
| After a bought block the last turn had been used, and a watchtower sat on a gain of any size. Our build before this fix did too. | That turn comes again, while more than four fees are left. It costs one fee for a block that costs the liar hundreds. A liar who buys as many blocks as there are fees can still use it up. |
| A certificate that was known in time became a gain only when the cheat contested with one in between, and then waited for the last turn. | The rank is remembered in any case, and the gain is judged when it is due. If that is with under 12 blocks left, the deepest rollback can still erase it. |
| `exit` found mid-window by the terms of a manifest that was only announced. The lost turn "at any time" had hidden that. | It goes by the terms of the close, for the fee too (`an_exit_goes_by_the_terms_of_the_close`). |

**Option not taken.** A node could contest at once for every cent in its last 13 blocks. That costs up to 8 more contests, none of which outlasts every rollback.

**Cost.** Cents that are shown one by one cost `exit` three contests, not two, and a node or watchtower five, not three.

**Tests.** `cents_that_are_shown_one_by_one_outlast_the_deepest_rollback_and_cost_three_contests`, on processes, `a_window_that_is_wound_back_has_its_turns_again`, and the guard's `late_gains.rs`.
