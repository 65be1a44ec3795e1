# The wallet's store

## The problem

A wallet keeps one record for every id that it has ever paid, and must know of each new id that it has none. The aim was that with 50 million ids, its rate and its start are within a fifth of those with a million.
Up to 0.9.0 the records were in fjall, and two costs grew with them:

- **Merging.** Ids are hashes, so each new table overlaps all older ones, and whole rows were written again and again. A stress test saw the merging double within 2.6 million ids.
- **The start.** A lost row would pay its id again, and fjall's checks do not cover all its files: a flipped bit in a log's sequence number hides rows in silence. So each start read every row to check their sum, and built a Bloom filter as it went.

## The libraries

A small program did to each store what a wallet does: for 1,000 new ids at a time, look each up, and write its record of 240 bytes and its row in the list. Every 80th write was synced.
The program is in commit `fe9bb96d`. These are single runs on three cores of a busy Zen 5 with AVX-512, so trust the CPU times and the bytes, and take the rest as sizes.
Each pair is the second million, and the last four million of the run. A run ended where the store had plainly missed the aim, as the disk was shared.

| Store | Ids in the end | CPU for each id, µs | Of that the look-up, which the engine waits for | Bytes written for each | Longest write, ms | MiB | Start, ms | To read every row |
|---|---|---|---|---|---|---|---|---|
| fjall 3.1, as in 0.9.0 | 8 million | 15, 26 | 5.9, 10.6 | 2,300, 3,800 | 151, 3,471 | 112 | 720, 456 | 1.1 s, 9.2 s |
| fjall with values apart, 64 MiB in memory, all filters pinned and merges of eight | 12 million | 7.8, 15.9 | 2.9, 5.3 | 730, 950 | 90, 172 | 498 | 1,434, 883 | 2.1 s, 40 s |
| redb 3 | 7 million | 27, 40 | 5.7, 9.8 | 8,100, 9,100 | 713, 1,863 | 185 | 1, 13 | Not timed |
| RocksDB 7.8, with values apart and tiered merges | 12 million | 19, 26 | 7.4, 14.6 | 710, 800 | 27, 69 | 211 | 167, 329 | Not timed |
| **The pile** | 12 million | 3.6, 5.0 | 0.6, 1.3 | 260, 320 | 9, 32 | 95 | 27, 63 | Not needed |

At 80,000 orders a second the engine has 12 µs for all of an order, and it looks an id up three times. So each library needs a filter in front of it, as 0.9.0 had, and a start that reads no rows needs that filter on the disk, with checksums, and in step with the store's log.

- **fjall** would still need its whole read at each start, which values that are kept apart make four times slower. This version offers no tiered merges.
- **redb** writes a page for nearly every id.
- **RocksDB came closest.** Without its look-ups its cost stayed at 11 µs, and its own checks may be enough. With such a filter it might meet the aim, which was not tried. It would bring a C++ compiler and libclang into every build, and the filter and its log are much of what the pile is.

## The pile

`crates/pile` has about 1,500 lines. A write goes to a log. A full log's values go to a file that only grows, and its keys into a sorted run, with a filter. Runs of like size are merged eight at a time.

| Choice | Why |
|---|---|
| Every block and every line of a filter has a checksum that is seeded by its file and its place | A read can then be believed by itself, also when it finds no row. Neither a start nor a command needs a sum any more, so the commands' sums by bucket are gone. |
| Each write's checksum depends on the one before, and a log notes how much of it is synced | What is read is always all writes up to some point, and damage is told from a torn write. |
| A filter's lines are in the order of their keys | A merge writes it as it goes. Past 128 MiB the oldest stay in their files, at one small read each. |
| A start checks a pile of up to 8 MiB, and a larger one in the background | Damage should show while history can still mend it. A large wallet now finds it up to some minutes after its start, and then exits once. |
| The sync of each second is in the background | No ending waits for it. |

**Why not history's runs?** Those hold fixed pairs of numbers for ranges of rounds, and can be made again from the log beside them. They have no values, no keys that are replaced, and no log of their own. The pile shares their `Disk`, and so the fake one.

**Tests.** It is held to a sorted map through merges and restarts. Bits are flipped in every file, and files are lost, cut short, or swapped for those of a copy that went on otherwise. The power is cut, or the process killed, at every write and sync, and again during the recovery.
Taking out any one of its eight syncs fails that last test. The wallets' simulator still has its own rows in memory, whose damage the sum finds at the start.

## In a wallet

`workloads/wallet-old.toml` gives a wallet 50 million ids. The disk had room for only 25 million, so **the full size has not been run.** These are single runs, one after the other, on five cores of a busy Zen 5, with its steady phase at 20,000 a second.

| Ids | CPU for each order, µs | Three backlogs of 60,000, s | Five starts after a kill, ms | MiB | Disk |
|---|---|---|---|---|---|
| 1 million | 39.7 | 2.2, 2.1, 1.7 | 191 to 388, median 285 | 354 | 159 MiB |
| 25 million | 40.1 | 1.9, 1.7, 1.6 | 329 to 488, median 389 | 369 | 3,135 MiB |

The rate is the same. The start is a third longer, which misses the aim by 50 ms, though the ranges overlap. By guess, that is the filters being read in the background on crowded cores.

## What went wrong

Moving the sync of each second to the background also moved one that must not be: a failure after a settlement has to be durable before a list shows it, and asked for that by making the next sync due. I found it by reading, ten minutes after it had landed. It now has a flag of its own, and the simulator's disk leaves every other such write unsynced.

## What it costs

- A cache of 0.8.0 or 0.9.0 is copied once, at the first start, which took 1 s for 311,000 ids of a real 0.9.0 wallet, and left 42 MiB of 209. fjall stays for reading those, and for the ledger.
- A record that changes after it has left the log keeps its old room.
- A merge needs as much free room as its runs, which is about 45 bytes for each id.
