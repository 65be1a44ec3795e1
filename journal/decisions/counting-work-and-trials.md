# Counting work and trials, with no clock

## Old connections

The test of [a guard's three blocks](../bugs/a-round-robin-kept-a-guard-blind.md) took the best of eight trials, as a busy machine makes any guard late. A guard that was blind seven times in eight would pass.

| Option | Verdict |
|---|---|
| Pause Tokio's clock, and keep real sockets | The clock runs on while bytes are in the kernel. Not tried. |
| Have the test make each block | Every trial counts, but a guard that is merely slow passes. Added to the process tests. |
| Give the real poll and scouts scripted connections, in virtual time | Every one of 480 trials is held to three blocks. It needs one small trait. Added. |

We first dropped the timed trials. A model reader pointed out that only they see lateness in real sockets, so they stay too. No script has a long view yet.

## Reads

Nothing that holds up rounds may take time in proportion to the state. We read the path of each kind of read for what it does under the state's lock, the log's, or on the thread that votes. Two tests, both named `read_costs`, count the work.

| Read | Usual size | Ten times that |
|---|---|---|
| Records for a balance, a total, an entry or an offer, with 25,600 of each kind | 1 to 4 | The same |
| Records for a page of 100 entries, addresses or accounts | 338 to 462 | 390 to 452 |
| Records for a page of 100 offers | 101 | 101 |
| Records for an owner's fanout page | 521 | 524 |
| Blocks of history for each of 13 reads, with 200 rounds | 0 to 12 | The same |

We found no breach. Accounts' records and their proofs are in a hash trie and a tree, and were only read, as was the status.
Two walks remain, each with a fixed bound: the member looks through its waiting reads, of which there are at most 8,192, and a first look-up copies one segment's list of rounds.

A third `read_costs` has the server. With 5 or 50 subscribers that are 200 or 2,000 rounds behind, the stream asks the member nothing, and reads at most 64 certificates in a turn.
With 10 or 100 callers, a token's questions reach the ledger a few at a time. [One route did not keep to that](../bugs/returned-offers-flooded-the-ledger.md).
The origins of deposits were only read. Each takes a turn, and fetches its block and up to 1 MiB of later ones.
