# Members signed on a ledger that could not protect them

**Found by** a model reviewer, by reading.

**How it showed.** The rule for contests counts on a window whose last blocks come only once, which came with 0.10.0. On an older ledger a node went on saving, and only the changelog warned of that.
It also took an order to stay there, which could only end the head.

**Cause.** Nothing told a node or a watchtower which rules its ledger had.

**Fix.** A ledger from 0.10.0 on answers the question for `lives` in every view, and an older one leaves it out. A reply that has the request's nonce and no such answer gives no lease, and the order to stay is refused.
The view still serves for disputes. A replayed reply shows nothing either way, and one URL that drops the question cannot take the lease that another gives.

**Cost.** A head whose nodes are upgraded before a ledger of 0.9.0 stalls until that is. What it had saved before stays at risk until then.

**Tests.** `nothing_is_saved_and_no_stay_is_ordered_until_an_old_ledger_is_upgraded`, with two mutants, and `a_ledger_that_says_nothing_of_lives_has_old_rules_and_a_replay_shows_none`.
