# `claim` paid no list unless its key had a member's reserve

**Found by** a model tester, on real processes.

**How it showed.** Before a final settlement, a key with 50,000 was told that it needed 1 for the fee. The tester also saw `--all` pay no list from an archive that ended one snapshot short.

**Cause.** The command divided its fuel as a guard does, though it never disputes. And it rebuilt the final pages before it looked at lists.

**Fix.** It keeps nothing for `Settle`, and spends what looks like a reserve if nothing else can pay. If the pages cannot be rebuilt, it pays the lists that the data has, and then fails.

**Option not taken.** Counting all fuel as working could spend the reserve of a node with the same key needlessly.

**Cost.** None.

**Test.** `in_an_open_head_a_claim_fails_until_the_ledger_has_its_list_and_then_needs_one_fee`. The short archive has none.
