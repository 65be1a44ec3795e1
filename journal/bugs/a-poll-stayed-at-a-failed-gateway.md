# A poll stayed at a failed gateway

Found by a model tester, on real processes.

**How it showed.** The ledger's address was a TCP balancer. One gateway behind it began to answer 503, or to repeat its last view. New connections went to a sound one, but a node or watchtower
polled on its old connection for ever. It never saw a stale close, and was paid 0 of 1,000.

**Cause.** An HTTP error or an old answer leaves a connection in the client's pool. Earlier fixes had made each URL and then each address an endpoint, and still took one address for one server.

**Fix.** The poll no longer asks why it is behind. If it has shown no young tip, `ledger-net/src/scouts.rs` asks on a new connection once a block, and the poll moves there only if that does better.
All other requests go through `Endpoint::ask` in `http`, which tries a new connection after a failure, and beside a short request that is late.

The same mistake had two more sites. Eight disputes that hung kept every later one out for 30 s, so a new try now always finds room. And a client with one URL never looked on a new connection
how far the ledger was.

**Options not taken.**

- Dropping a connection at its first error loses the last one that works when no new one can be made. A contest needs that one.
- A view on a new connection at every block needs no judgement, but doubles the ledger's load.
- Repeating every late request would carry a large reply twice on a slow link. So only those of up to 16 KiB are repeated.

**Cost.** While the ledger makes no blocks, each follower opens one more connection a block. A server that keeps failing has each client replace its connections once a second.

**Test.** `tests/processes/old_connections.rs`.
