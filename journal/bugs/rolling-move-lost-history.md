# Moving a group's nodes in turn lost its history

**Found by** a model tester, on real processes. Each node was restarted on an empty folder once status showed slack. When the third went, it had the only copy
of nine tenths of the history.

**Cause.** Slack looked at the state and the log. History is filled in later, and slowly.

**Fix.** Each node reports from which round it has all history, and whether it is filling in. While only one has the oldest, those that are filling
in show the trouble `filling_in`, which denies slack and lets them lead. What an object store has counts as had. A log that has just begun from a checkpoint
shows no hole yet, so such a node counts as lacking all until it has looked again.

Denying slack while any node fills in would be simpler, but would hold up a reboot for hours while two whole copies exist.

That left out [history below a gap](a-move-lost-history-below-a-gap.md).

**Test.** `slack_never_shows_while_one_node_has_the_only_copy_of_history`, which fails without the rule.
