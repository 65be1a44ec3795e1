# A source made `exit` pay for a contest in every block

**Found by** a model tester, with a stand-in for a node.

**How it showed.** Shown true certificates one by one, it burnt 410,000 to be paid 4,000.

**Cause.** Whatever `--ask-node` showed counted as the member's own, which is contested with at once.

**Fix.** Each source is heeded twice: at first at any time and in the window's second half, and [now](a-rollback-erased-a-small-gain.md) at mid-window and 15 blocks before the end. The nodes' rule, a few turns for all that others show, would make an honest source wait for a turn that a liar had used up.

The first version limited the *asking*, and so caused a loss, which another model tester showed: an honest node rose twice, and was switched off before its second turn.
Sources are now always asked, and what they show is kept for their turn. One that gains more than the fee needs no turn
(`what_a_source_showed_before_its_turn_counts_though_it_is_gone_by_then`).

**Test.** `a_source_that_shows_certificates_one_by_one_costs_two_contests_at_most`.
