# Paying exactly once from a hot account

**Problem.** A gateway retries whatever times out, from several processes, and the wallet can die at
any moment. The [command's journal](paying-once.md) takes a file, two syncs and a listing of entries
for each payment, and two payments at once pick the same entry. The service must do 5,000 a second.

## The design

One thread takes requests and the member's answers in batches. It signs, commits the batch with one
sync, and only then sends and replies. These choices were reasoned out; no rival was built.

| Choice | Instead of | Why |
|---|---|---|
| Each payment spends saved entries of its own, and change is split on demand. | One chain of unsaved change | One refused or cancelled link would take all later payments with it, and a lost connection breaks the order. |
| One transfer for each payment. | Many payments in one transfer | Cancelling one would race all the others, and a receipt would show a payee the rest. |
| Entries come from the member, each second. The journal lists them only [as evidence](old-wallet-journals.md). | Following the feed | A cursor can be pruned, and a listing also shows what the owner's key spent. |
| A listed change entry proves its payment saved. | Asking until a member knows | A member that was wiped, or has pruned, says `unknown` for ever. |
| `insufficient_funds` is final, and so is cancelling an id never seen. | Leaving the id free | A copy of the request may still be in the network, and would pay after the caller was told no. |
| `wallet init` is its own step. | Making a missing journal | A container started without its volume would pay every retry again. |

## The store: redb against fjall

Both were built behind `tables.rs`. redb (a B-tree) is commit `2c8bbd5`; `9f7b468` replaced it with fjall
(an LSM tree). Ids were random. All runs shared 32 cores with other work, at the load averages shown,
so bytes and memory are firmer than rates and latencies.

Over HTTP with `crates/wallet/examples/load.rs`: 3 members, 5,000 a second offered, 512 connections,
three runs of 20 s in a row on one journal. Neither store had a conflict.

| Store | Saved a second | p50, ms | p99, ms | Written for each payment | Memory, MiB | Load |
|---|---|---|---|---|---|---|
| redb | 4,986, 4,978, 4,981 | 29, 24, 31 | 121, 59, 429 | 11 KB | 78, 104, 119 | 62 to 66 |
| fjall | 4,962, 4,972, 4,967 | 27, 17, 23 | 158, 142, 151 | 1.3 KB | 131, 142, 149 | 56 to 57 |

That does not separate them but for the writes, so each ran alone for 300 s with the wallet's pattern of
reads and writes, in batches of 500, and was then killed (load 80 to 550):

| Store | Ids reached | A second, for each million | Written for each id | Memory from first to last million | Opening after the kill |
|---|---|---|---|---|---|
| redb | 2 million | 6,400, 16,000 | 7 to 9 KB | 38, 38 MiB | 2.6 s |
| fjall | 6 million | 11,300 to 37,600 | 1.6 to 3.3 KB | 71 to 81 MiB | 1.0 s |

**Chosen: fjall.** It writes a third as much or less, and wins on rate. It costs memory, and its recovery
takes some damage in the middle of its log for a torn tail and cuts it off unannounced (seen in its
source). Forgetting ids means paying twice, so the wallet counts its commits in a second file, and
refuses a store that has fewer. At first that count had a table of its own, which was not enough: with the
file `current` deleted from the table of ended payments, the store started that table afresh, and the wallet
forgot 100 paid ids. Now every table holds the count, and a row that only `wallet init` writes.

## With 16 members on the same machine

| Connections | Saved a second, of 5,000 | p99, s | Conflicts | Load |
|---|---|---|---|---|
| 512 | 3,143, 4,251, 4,975 | 11.6, 4.0, 1.3 | 0 | 79 to 99 |
| 2,048 | 4,942, 4,911, 3,084 | 0.5, 0.6, 12.7 | 0 | 248, 624, 1,570 |
| 2,048 | 4,966, 4,972, 4,980, 4,847, 4,923, 3,364 | 0.4, 0.3, 0.3, 0.9, 1.0, 10.1 | 0 | 690 rising to 2,960 |

The wallet used about 0.13 ms of CPU for each payment. A connection carries one payment at a time, so a
slow head needs more of them. With 3 members and 15,000 offered, it saved 9,479 and 6,674 a second (load over 100).

## Memory

The store alone is nearly flat, yet the service kept growing. Most of that was the allocator, which
keeps freed memory for each thread. Over 720,000 payments on 2,048 connections:

| Setting | MiB after the first and the last 120,000 | Saved a second, lowest and highest of six runs |
|---|---|---|
| 32 HTTP threads | 270, 424 | 4,904, 11,077 |
| 4 HTTP threads (chosen) | 140, 193 | 5,001, 11,864 |
| 32 threads, `MALLOC_ARENA_MAX=2` | 128, 179 | 5,253, 8,903 |

It was still rising slowly, and no longer run has shown where it stops. The figures above this section are with 32 threads.

## A wrong guess

The test that kills the service nine times under retrying callers was expected to catch a wallet that
sends before it commits. With that fault put in, it passed three times out of three: a kill loses nothing that
was written, synced or not, so the window is tiny. A test of the engine now fails the commit and requires
that nothing leaves. It catches the fault.

## The wallet's speed in release 0.5

One account, three members and the callers on one 32-core machine that was busy with other work (load 40 to 55). The first two rows are from
`cargo run --release -p headwater-wallet --example load`, and the rest are single timings. The build had no link-time optimisation.
It was 0.5.0, which made one transfer for each payment and no splits.

| | |
|---|---|
| 5,000 payments a second offered, on 512 connections | All saved, half within 12 to 17 ms; 70 MiB |
| 20,000 offered, on 2,048 | 18,600 a second |
| A batch or a CSV file of 10,000 | 0.7 s |
| The journal, and its check at a start, for 425,000 ids | 120 MB, 0.75 s |
| Filling an empty journal from history | 26,000 ids a second |
