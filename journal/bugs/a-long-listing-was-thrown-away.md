# A long list of entries was thrown away, again and again

**Found by** a model tester, on real processes. A wallet with several URLs, 30 ms from its nodes, never paid from an account with 500,000 entries. And a member that listed none of them failed a covered order with `insufficient_funds`, although an honest member answered every request.

**Cause.** The wallet leaves a member at which no id has ended for 10 s, and the pages so far lived in the future that this dropped. A second opinion had 10 s for all its pages, and counted as silence after that, or after one failed request.

**Fix.** The pages belong to the question, and each member's listing goes on from its cursor. A second opinion is waited for, and asked again, while it gains 1,000 entries in every 10 s. Such a gain also counts as progress for a command, and keeps the wallet at the firm's own member.

**Options.** Another firm's pages do not keep the wallet at its member, as they can be made up. A cut list could instead be merged as far as it goes, so that the head bears it out. That would bound a liar's delay, but changes how every order and whole batch is judged.

**Cost.** A lying member that lists invented entries slowly can put off the failure of an order that really lacks money, until its list covers the order or has 20 million entries. Later orders of that address wait with it. Before, it had 10 s.

**Left.** `pay` with no id still has `--timeout` for its whole listing. A standby still takes over from a partner that has listed for 30 s. A feed's second opinion still has 3 s in all.

**Test.** `a_long_listing_goes_on_where_it_was_cut_and_outweighs_a_liars_short_one`, with a mutant, and `a_second_opinion_is_given_up_only_once_it_gets_no_further`.
