# A stuck relay cost others their connections to the ledger

Found by a model tester, on real processes, as a lead: behind a relay that held connections open, a third node lost the ledger.

**How it showed.** Two members reached the ledger through a relay that stopped passing bytes for 40 s, and kept each connection open. The third went straight there, from the same address.

| Build | The ledger's limit on files | Blocks | Its most open files | The third node |
|---|---|---|---|---|
| 0.8.0 | 256 | 500 ms | 38 | Nothing happened |
| With scouts | 20,000 | 500 ms | 639 | Nothing happened |
| With scouts | 1,024 | 200 ms | 911 | Nothing happened |
| With scouts | 256 | 500 ms | 143 | The ledger closed its poll three times |

It kept its lease in every run, so the loss itself was not reproduced. The relay had over 1,000 threads and files by then, so the tester's own may have run out.

**Cause.** Each abandoned scout stays open at the ledger for 30 s. A full listener closed the oldest connection of the address that had the most, and behind a gateway that is a working poll. It may be the last that can carry a contest.

**Fix.** Connections that have brought no second request give way first, while they are at least half of that address's. Without that half, a stranger's old connections would leave a new one no time for its handshake.
Fewer scouts would bring back [the blind guard](a-round-robin-kept-a-guard-blind.md).

**Cost.** In a full listener a new connection may last half as long as before. It keeps its first 250 ms wherever it had those.

**Test.** `a_connection_in_use_outlasts_those_that_a_stuck_relay_keeps_open`. Its second half shows the old fate, of a connection that is not marked.
