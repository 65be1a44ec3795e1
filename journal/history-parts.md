# History for good: parts that never change

## The problem

History used to be the log, cut at `history_mib`: three minutes at 20,000 transfers/s. A payer who was away for longer
could never learn whether a pending transfer had been saved. History must last, cost at most 250 bytes a transfer, and
come back after a lost disk from peers who may lie.

## The choice

The log stays as it is, and short. Threads turn its certified rounds into compressed files that never change. One format
then serves the disk, peers, an object store and archives, and a list of file names is the whole catalog.

Keeping the log's own segments was not tried: at 480 bytes a transfer they cannot meet the goal. Nor was a database for
the transfers, whose files could not be checked by a peer or uploaded one at a time.

| Left out | What stands in for it |
|---|---|
| Seals and skipped transfers | A version 2 header has a hash of who paid, the witnesses and the deposits. Without it, a peer could lie about those. A skipped transfer is judged again when it is resent. |
| Most certificates | One about every 20 ms. With 16 members, each is as large as five transfers. |
| Holds | A certificate 64 snapshots later proves as much. |

Blocks of 128 KiB at zstd's level 1 met the goal at the first try, so no other size or level was measured.
[The figures](../docs/performance.md#history) are in the manual.

## Wrong guesses, and what tests found

- **One writing thread was expected to do 500,000 transfers/s.** It took 3.8 µs a transfer, a third of it in zstd, and was
  4.9 million behind after 10 million. Now up to two more take whole segments that lie ahead of it, so parts may be finished out
  of order. Running only the compression in parallel would by that profile have fallen short, and was not built.
- **A receipt needs holds or a later certificate, and a repaired member may have neither.** The simulator got receipts that did
  not verify. Such a member now says "not here yet", or links to the settled header.
- **A failed sync leaves its bytes in the page cache.** A restart then read them as durable. The fake disk now does the
  same, and a start writes the last append again.

## Filling in

A hole is filled from its newest round down, because only the header above says which round is right. A certificate alone
would not do: a round can be signed anew. The price is one request at a time, which will be slow over a long link; that was not measured.

A member says that history is gone only when every peer and its store lack it, and it keeps asking. So a liar can delay
an answer, but cannot change one while an honest peer has the part.

## The object store

The store crate never talks to it. It lists what it wants, and checks what comes back, so a dead store can block nothing.
The index stays on the disk, or every miss would cost a request for each of its files.
`object_store` was the only client tried. It is given its key directly, so it asks no environment and no metadata service.
