# One old connection hid that no new one could be made

**Found by** a model tester, on real processes, by renewing the ledger's certificate. Quick blocks hid it.

**How it showed.** The long poll's connection lived on and renewed the lease, so the node saved. Each contest needed a new connection, and none got out.

**Cause.** The lease proved that the node could read, and was taken as proof that it could write.

**Fix.**

- The lease needs an answered [probe](../decisions/probing-offers.md), which takes a new connection, as every dispute now does.
- That protects only what is saved later. For what was saved before, a dispute that finds no connection is sent on the poll's, between two polls. `exit` does that too.
- Nodes and watchtowers read the ledger's CA file again at SIGHUP.

Capping the age of the poll's connection would also have ended the lease, but by giving up the one way that still works.

**Tests.** `a_member_that_can_make_no_new_connection_says_so_and_saves_nothing`, and `a_contest_gets_out_on_the_last_connection`.
