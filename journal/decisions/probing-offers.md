# Probing whether a dispute would get out

A member may hold a snapshot only if it could enforce it. Reading the ledger is half of that. The probe (`ledger-net/src/probe.rs`) is the other half.

| Choice | Why |
|---|---|
| A `Settle` that spends entries nobody has | It has a dispute's route and lane, so a flood of routine offers cannot give it 429. The ledger refuses it before any signature or queue. A ledger of 0.6.0 refuses it too |
| About 2 KB | As large as a contest among 16, so a path that drops only full packets fails it |
| A new connection each time | One that probes kept alive would prove nothing about the next |
| Any answer with this ledger's stamp counts | A gateway's 403 does not, nor a URL that is behind |
| The result rides on the next view | The core needs no new event, and nodes, groups and watchtowers judge it in one place, the `Lookout`. An answer that cannot wait a block, as at a start, cuts the long poll short |
| A lone node with a watchtower goes on without it | It holds only what a ready watchtower has, and that has probes of its own. The alarm is raised all the same |

**Cost.** One TLS handshake for each node, watchtower and URL in each block, and at most two a second. A member whose offers fail now stalls its head.
