# A cut-off node with a watchtower served stale balances

**Found by** a model tester, on real processes: the member ran on at another site, and the old one still showed money that was spent.

**Cause.** A node with a watchtower asked no peer, though a successor may have another watchtower.

**Fix.** A read needs the watchtower and every peer. A missing pong fails it, and starts no round and no close, as the head may be saving elsewhere.

**Test.** `a_missing_pong_fails_the_read_of_a_member_with_a_watchtower_and_starts_no_close`, which replaces a test of the old rule.

**Cost.** Such a node's reads take a round trip to its furthest peer, and fail while any peer is silent.
