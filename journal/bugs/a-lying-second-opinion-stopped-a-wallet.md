# A lying second opinion stopped a whole wallet

**Found by** a model tester, on real processes, before any release had it. The member in use was honest, and another listed invented entries with no end. With 300 orders that lacked money, a covered payment from another account stayed pending. With 20 of them and a quick liar, the wallet took 4.4 GiB in 70 s.

**Cause.** A second opinion is [timed by its progress](a-long-listing-was-thrown-away.md), and the 10 s that this replaced had bounded two other things. A question held one of the wallet's 256 turns until all members had answered. And the limit of 20 million entries was for each question.

**Fix.** Each node has its own 256 turns, and a question holds one only while that node lists. All questions share one budget of 20 million entries at each node. A list that repeats an id is a lie, also that of a sub-account. Ids are hashes and cursors may be sealed, so there is no order to check.

**Options.** With one budget for all nodes, a liar could crowd out an honest list, and a covered order would fail. With a turn for each page, the wait for it would count as an honest node's silence.

**Cost.** A set of hashes beside each list, of about 15 bytes for each entry of 40. An honest second opinion counts as silent if its lists under way pass 20 million entries together.

**Left.** A slow list of distinct invented ids still puts off the failure of orders that lack money. `a_second_opinion_that_is_made_up_is_given_up_within_an_hour` is expected to fail. So is `one_nodes_entries_take_under_half_a_gibibyte`: a quick liar with distinct ids fills its budget, and the wallet then peaked at 1.8 GiB. A request for many sub-accounts still holds one of 24 places while it waits up to 12 s for second opinions.

**Tests.** `a_nodes_lists_share_a_budget_that_no_other_node_can_use_up` and `a_list_that_repeats_an_entry_counts_for_nothing`, with mutants, and `second_opinions_that_never_end_hold_up_no_listing_at_another_node`.
