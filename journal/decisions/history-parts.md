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
[The figures](history-index.md#the-store-by-itself-in-release-05) are with the index.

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

Version 1 history is the exception, as its headers do not name payers. Offers of it are compared, and a dispute stays in the status, where
the alert on history's troubles finds it. A test forges a real member's part, and replaces another's disk.

## What it costs the main job

[The goal of 15% is missed](#what-history-cost-the-main-job-in-release-05). An old commit was the first control, but it differs in much else. So the
control is now the same build, patched to return at the top of `run` in `crates/node/src/history/mod.rs`, under `history_trial.py --calm`.

- **Filling in was the suspect, and is not the cause.** On an overloaded machine, a head once stayed slow for as long as a member filled in.
  On machines of their own, all 16 runs with a lost disk were back to their usual waits within 4 s, with 7 s or more of filling still to come.
  Only one offer is under way at a time, and it is made and checked off the member's thread.
- **Hard reading costs the most.** Its p99 was 1.05 to 1.92 times that of the 20 s before it in the same run, and 1.40 at the median.
- **It takes cores, not the member's thread.** In one run at 10,000/s on a busy machine, that thread used about 40% of a core with readers
  and without. The readers took 1.2 cores, filling in 0.2 at the member and under 0.1 at a peer, and writing 0.05.
- **Lower priority did not clearly help, and was not built.** In eight more runs, a loop ran `renice` 10 on the threads that write, read, serve
  and upload history. Reading then cost 1.10 to 1.51 times, and 1.31 at the median. The median p99s were 17.8 ms while writing,
  24.7 while reading and 19.8 while filling in: all within the spread of the other runs.

Not tried: pacing readers by the member's `cores`, as a token gets its two threads whatever that is, and giving history a disk of its own.
Why writing costs more wait than its CPU suggests is not known. Its syncs share the log's disk, and all members finish a part at about the same time.

## The object store

The store crate never talks to it. It lists what it wants, and checks what comes back, so a dead store can block nothing.
The index stays on the disk, or every miss would cost a request for each of its files.
`object_store` was the only client tried. It is given its key directly, so it asks no environment and no metadata service.

### When the store is not what it was

Version 0.5.0 read each part back before it left the disk, and never looked again. Tests with a mount that came and went, with cut objects
and with a group each lost parts under a clean status. The choices below were reasoned, and then tested with real processes.

| Choice | Instead of | Why |
|---|---|---|
| A marker of its own for each data folder | One id for the store | Mates would race to write it, and not every provider has conditional writes. |
| A store with no marker is adopted only on evidence: it lists this member's parts | Adopting any while no part has left the disk | That takes a bare mount point in a head's first hours. |
| Only a group's node with `keep_days` gets its own folder | Remembering who uploaded what | Mates cut the very same parts, so both would have "stored" one object. |
| The same | A folder for every node; or a claim from each, and deleting below the lowest | The first triples what a default group stores. With the second, a mate that has no store blocks deletion for good. |
| A damaged object's sound blocks come back as a damaged local part | A second path of repair | Filling in and mending then do the rest. |
| Behind a part that nobody has, a new disk restores nothing | Taking older parts on their certificates | Only the header above ties a part to this member's chain, and a round can be signed anew. Those snapshots get the final answer `history_gone`. At first the status stayed clean, as a new disk has no record of the lost part. It now names the gap, if an older or a damaged object shows that there is one. |

### Whose clock expires history

It went by header times, capped by the local clock. Half of the members can hold header time back and then let it go, and a limit of 30 days then
deleted parts that were 8 s old. A part's age is now that of its file. Putting the time into its name would have given mates and peers different
names for the same bytes. A copy makes a file younger, which only delays deletion. Header time still decides how far back a new disk is
filled in, as nothing else can, but that deletes nothing.

## With three members on eight cores

Sixteen members are in the manual. Before those runs:

`scripts/history_trial.py` measures it, with 1 s ledger blocks. It was cut to **three members**, which shared one such
machine and its disk with the driver, at 20,000/s. Each of eight machines ran each case once. The first row is the same build
with the threads that write history left out. Its runs differ threefold, so the percentages are rough.

| p99, ms | On each machine | Median | Above the first row |
|---|---|---|---|
| Without history, for 20 s | 17.9, 22.3, 17.1, 8.1, 7.1, 13.3, 19.4, 15.0 | 16.1 | |
| While it is written, for 20 s | 23.6, 19.7, 9.9, 16.6, 24.5, 16.5, 21.3, 21.7 | 20.5 | 28% |
| And uploaded to a folder on the same disk, for 20 s | 18.5, 20.8, 27.2, 19.3, 26.2, 17.7, 10.2, 15.6 | 18.9 | 18% |
| While four clients read it at one member, 520 to 950 times a second, for 12 s | 24.8, 28.9, 15.5, 31.8, 36.5, 22.0, 23.4, 26.8 | 25.8 | 61% |
| While a member fills it in, 6 to 12 s after losing its disk | 15.5, 19.4, 11.6, 27.6, 12.5, 17.6, 19.2, 16.4 | 17.0 | 6% |

That member had its 800,000 or so transfers back 12 to 15 s after the loss. No run broke the audit.

## What history cost the main job in release 0.5

| The main job | p99, ms |
|---|---|
| Without history, for 20 s | 33.1, 33.2 |
| While it is written | 40.9 |
| And uploaded to a folder on the same disk | 62.9 |
| While clients read it without pause, 198 times a second | 162 |
| While a member that lost its disk fills it in, which ended 18 s after the loss. This includes the stall's backlog. | 1,027 |

Since then, history copies transfers as bytes from rounds that are still in memory, where it decoded each only to encode it again. Blocks of heavy traffic are
packed from the known places of their keys, as zstd spent most of its time searching signatures for repeats. Readers and filling in rest in proportion to
their cost. At about 230,000 transfers a second, history's threads took 0.8 cores before and 0.3 to 0.6 after, on different machines. The table above was not measured again.
