# The page called a leaderless group "Recovering", and a head with a countdown "Saving"

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** In a browser. A limited token saw a group with no leader as "Recovering", with every firm green. And a green "Saving" stood above a peer's countdown to a close.

**Cause.** "No leader" was worked out from the list of the group's nodes, which a limited token does not get. The headline looked only at this member's own condition.

**Fix.** The status has `is_leaderless` for every token. A countdown beside "Saving" is an alarm, so the headline and the overview's row name it.
A node that had not reached the ledger dropped a peer's countdown, for want of a block time. It now gives the blocks alone.

**Tests.** "A limited token sees a group with no leader as stopped" in the browser, `a_countdown_is_never_shown_beside_a_plain_saving`, and `a_peers_countdown_is_shown_by_a_node_that_has_not_reached_the_ledger`.
