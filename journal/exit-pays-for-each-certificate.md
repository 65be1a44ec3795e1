# A source made `exit` pay for a contest in every block

**Found by** a model tester, with a stand-in for a node.

**How it showed.** Shown true certificates one by one, it burnt 410,000 to be paid 4,000.

**Cause.** Whatever `--ask-node` showed counted as the member's own, which is contested with at once.

**Fix.** Each source is heeded once at any time, and once more in the window's second half. The nodes' rule, a few turns for all that others show, would make an honest source wait for a turn that a liar had used up.

**Test.** `a_source_that_shows_certificates_one_by_one_costs_two_contests_at_most`.
