# A quick candidate gave up on a slow voter

Found by a model tester, on real processes.

**How it showed.** One node of a group had been away, so the two others were a pair. The leader's syncs then took 9 s. It handed over, and nothing was saved for 80 to 170 s, though the third node was back.

**Cause.** In a pair, the heir needs that same disk for its vote and for each entry, so the hand-over could gain nothing. And a candidate's time-out goes by its own disk. Once it had timed out it ignored the vote that then came, and stood in a new term, five or six times.

**Fix.** Once the third node is back, a pair's leader stays despite a slow disk until that node counts again. A candidate that has timed out still counts the votes of its term, unless it has heard of a leader.
It has only asked for pre-votes since, which bind nobody. That also mends the other route, where the leader dies and one of the two others is slow.

Our first fix never handed over within a pair. That broke the promise that a slow leader hands over, which an earlier tester's script relies on.
Telling each other how long syncs take would fail for a disk that has only just turned slow.

**Cost.** One more departure from the `raft` library's contract, which the model check covers.

**Tests.** `a_pairs_slow_leader_stays_until_the_third_node_counts_again` and `a_quick_candidate_wins_with_a_slow_voters_first_vote`, each with a mutant. `a_pair_that_hands_over_before_the_third_is_back_saves_within_a_few_slow_syncs` has the other order.
