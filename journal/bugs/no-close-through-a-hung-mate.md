# A group never closed if only a node with a hung disk reached the ledger

Found by a model tester, on real processes. After 175 blocks of a stall, the close was still 40 away.

**Cause.** A leader with no ledger counted only the blocks of a mate that reported a trouble, as any other would take over. A hung disk is reported apart from those, and such a node is no heir.

**Fix.** While it has a sound follower, it also counts those of a mate that a hung disk has put out. With none it makes way, as before. Counting any mate that is no follower hid two mutants from their scripts, and such a mate soon joins or reports a trouble. It costs nothing.

**Test.** `a_group_closes_if_only_a_node_whose_disk_hangs_reaches_the_ledger`, with a mutant.
