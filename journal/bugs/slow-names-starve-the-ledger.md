# Peers' slow names kept a node from the ledger

**Found by** a model tester, on real processes with a name server of its own.

**How it showed.** In a head of 16 whose peers' names timed out, a restarted node never asked for the ledger's name. A stale close won, and it was paid nothing.

**Cause.** Every name was resolved on the network runtime's 24 blocking threads. Ninety look-ups of peers queued there. The ledger's was cancelled by its
connect limit before it reached the front, and began again at the back.

**Fix.** `http/src/names.rs` resolves for links and for every HTTP client. Each name has at most one look-up under way, on a thread of its own, and all who ask share it.
While a name fails, or takes over 2 s, its last addresses are used: TLS or the link's handshake still proves who answers.

A second pool for the ledger alone was the other option. It would have left the watchtower's and the mates' names behind the peers'.

**Cost.** One short-lived thread for each look-up. An address that a name has lost is dialled until the name resolves again.

**Tests.** `names_that_hang_take_one_thread_each_and_hold_up_no_other` and `a_name_that_stops_resolving_keeps_its_addresses`, with a stand-in for the system's resolver.
