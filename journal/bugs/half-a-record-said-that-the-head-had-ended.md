# Half of what a left-out node logged said that the head had ended

**Found by** a model tester of the core, who flipped a bit in each frame of a log in turn. No release had the bug.

**What happened.** A firm that a stay had left out logged `LeftOut` and then `Settled`. With the first one damaged, a start kept the second. The node then answered `rejected` for transfers that the stayers had saved, for good, so a client could pay twice.

**The fix.** One record says both. If that is lost, the node learns of the stay from the ledger again. It costs nothing.

The tester also proposed to set the flag from every view of the ledger. That leaves the wrong answer for as long as the ledger is away, and with one record it has nothing to mend.

**Tests.** `a_firm_that_is_left_out_says_so_also_after_a_restart` fails with the mutant `log-a-stay-as-the-end`, which writes what the damage left. A test of the store shows that the one record has both facts.
