# `claim` paid no list unless its key had a member's reserve

**Found by** a model tester, on real processes.

**How it showed.** Before a final settlement, a key with 50,000 was told that it needed 1 for the fee. The tester also saw `--all` pay no list from an archive that ended one snapshot short.

**Cause.** The command divided its fuel as a guard does, though it never disputes. And it rebuilt the final pages before it looked at lists.

**Fix.** It spends what looks like a reserve if nothing else can pay the bid. If the pages cannot be rebuilt, it pays the lists that the data has, and then fails.

Another model tester found two faults in the first version. It broke into the fee that an `exit` with the same key had kept for `Settle`, so a key's last two whole dispute fees now stay until the settlement is final.
And it freed the reserve only if the least fee was lacking, so on a crowded ledger a small entry kept it bidding too little.

**Option not taken.** Counting all fuel as working could spend the reserve of a node with the same key needlessly.

**Cost.** A key with exactly one or two dispute fees must be paid first.

**Test.** `in_an_open_head_a_claim_fails_until_the_ledger_has_its_list_and_then_needs_one_fee` and `a_claim_outbids_a_crowd_with_any_entry_but_leaves_an_exit_its_fees`. The short archive has none.
