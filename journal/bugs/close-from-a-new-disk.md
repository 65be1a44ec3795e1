# A node on a new disk closed on the ledger's old header

**Found by** a model tester, on real processes: with its peers away for two hours, a saved 900,000 was undone, and nobody lied.

**Cause.** The event of the ledger's last `Sync` looked like waiting work, and nothing asked whether the node had its newest certificate.

**Fix.** An empty or damaged log, or one behind a certificate, logs a doubt. Every peer or the group's image ends it, which is logged too. At first the watchtower's reply did as well, but now [no watchtower vouches](a-bypassed-watchtower-vouched.md).

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `a_node_on_a_new_disk_starts_no_close_before_every_peer_has_been_heard` and `its_watchtower_does_not_vouch_for_it_and_its_operator_can_still_close`. The random worlds check each close.
