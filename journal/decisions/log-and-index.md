# The log and the id index: our own segments

## The problem

A saved transfer waits for two syncs at the slowest of 16 members, inside a budget of 10 ms. Each member
syncs about 1,000 times a second, and at peak logs hundreds of megabytes a second. It must also find any
recent transfer by its id or by an entry that it spent, but only for failures and look-ups, which are rare.
3,000 members must fit on one machine, and the simulator must run the same code on a fake disk.

A library was the default choice. Our own code had to win clearly under that load.

## What was built

Commit `609220b` has all four behind `cargo bench -p headwater-store --bench log -- --engine NAME`.

| Engine | What it is |
|---|---|
| `segments` | Zero-filled or recycled files, buffered writes. The index is derived later, off the log's thread. |
| `direct` | The same, written with `O_DIRECT` |
| `fjall` | fjall 3.1.13. One synced batch an append: the record in a keyspace with separated values, its keys in another. |
| `redb` | redb 5.0.1, with a 64 MiB cache. One transaction an append, two tables. |

The libraries did less: they never pruned, and their look-up did not read the transfer. They were not tuned
beyond turning off compression of the journal and the records, and they index within the append.

## Measurements

Every writer logs the same rounds at the same moments, then each round's certificate, with one sync for
each record. The writers are threads of one process, on one virtual disk with ext4.

**The machine was badly overloaded**: 32 cores, and a load average of 50 to 80 from other builds and tests. So
tail times are mostly waits for a core, and only the comparison counts. Engines took turns, in runs of 2 to 6 s.
Cells are medians of five runs (three at peak, and for redb with 16 writers). Memory is for all writers together.
CPU includes making up the transfers, which one writer bears alone.

20,000 transfers/s offered, 40 a round:

| Writers | Engine | Transfers/s (range) | Append p50 / p99, ms | CPU a transfer, µs | Memory, MiB | Open, ms |
|---|---|---|---|---|---|---|
| 1 | segments | 19,982 (17,569 to 19,993) | 0.39 / 4.6 | 11 | 11 | 65 |
| 1 | direct | 19,967 (16,653 to 19,981) | 0.34 / 4.0 | 11 | 12 | 80 |
| 1 | fjall | 19,005 (8,077 to 19,515) | 0.89 / 4.1 | 24 | 66 | 577 |
| 1 | redb | 9,278 (8,084 to 10,411) | 1.84 / 6.6 | 64 | 44 | 1 |
| 16 | segments | 19,928 (19,600 to 19,947) | 0.66 / 3.5 | 6.3 | 57 | 79 |
| 16 | direct | 18,108 (15,668 to 19,946) | 0.62 / 5.1 | 6.2 | 65 | 75 |
| 16 | fjall | 11,409 (9,061 to 12,831) | 1.32 / 6.2 | 19 | 885 | 437 |
| 16 | redb | 1,567 (683 to 2,159) | 5.6 / 76 | 74 | 73 | 1 |

As fast as it goes, 2,500 a round:

| Writers | Engine | Transfers/s (range) | Append p50 / p99, ms | CPU a transfer, µs | Memory, MiB |
|---|---|---|---|---|---|
| 1 | segments | 695,000 (510,000 to 975,000) | 1.6 / 6.4 | 2.0 | 58 |
| 1 | direct | 489,000 (434,000 to 639,000) | 1.6 / 12 | 2.7 | 67 |
| 1 | fjall | 98,000 (95,000 to 107,000) | 10 / 34 | 9.4 | 241 |
| 1 | redb | 39,000 (34,000 to 43,000) | 14 / 95 | 19 | 94 |
| 16 | segments | 183,000 (90,000 to 258,000) | 5.0 / 21 | 1.0 | 256 |
| 16 | direct | 67,000 (53,000 to 111,000) | 12 / 65 | 1.3 | 268 |
| 16 | fjall | 66,000 (66,000 to 81,000) | 15 / 56 | 7.1 | 1,775 |

The libraries win at look-ups, with 80,000 a second or more. Ours asks each segment's index in turn. With a full history of
2 GiB, in the page cache, one thread made 8,700 to 10,700 a second for ids never sent, which is the worst case. That is enough.
The same store opened in 48 to 71 ms.

## The choice

Our own segments, with buffered writes. Their median append takes half as long as fjall's, they go seven
times as fast at peak, and they were the only engine that kept up with 16 writers in every run. Neither library
was tried on the fake disk.

## Wrong guesses, and what tests found

- **`O_DIRECT` was expected to win.** It saves about 0.05 ms at the median. With 16 writers its p99.9 was 16 ms
  against 6, probably because building an index must then read the segment back from the disk.
  An index built from memory might change that, and was not tried.
- **Small syncs do not make a checkpoint free.** When all 16 writers each wrote 64 MiB at once, unpaced, the p99 was
  4.0 ms against 3.5, and the rate fell to 17,300 a second. A node would group its records and so catch up; this benchmark does not.
- **Recycling small segments is no faster than zeroing large ones.** With 4 MiB segments, all recycled, the median
  append was 0.79 ms. Appending to a growing file was not measured here.
- **A segment missing from the middle is not always damage.** Recovery once kept the rounds before such a hole.
  The property test showed that pruning and a crash can leave the same picture. History now starts after the last missing segment.
- **An index built past a damaged round outlived the knowledge of that damage.** After a restart it would have
  passed for proof that a saved transfer was never saved. An index now records which rounds it has in full.
- **Sizing each segment from the last one's file** doubled the files at every restart. It now follows what was written.

History has since moved out of the log, into [parts](history-parts.md) with [their own index](history-index.md).
