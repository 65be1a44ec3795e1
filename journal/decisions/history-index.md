# History's index: our own sorted runs, not fjall

## The problem

History must be found by transfer id, spent entry, address and owner: nearly five keys a transfer. A miss is the common
question, and neither its cost nor memory may grow with history. A library was the default choice.

## What was built

Commit `3cc1992` has both, as `cargo bench -p headwater-store --bench fjall_index` and `--bench history`.

| Engine | What it is |
|---|---|
| Runs | One sorted file for each part, merged eight at a time. Each is a B-tree of differences between 48-bit hashes. |
| fjall 3 | Default settings, the same 48-bit keys, batches of 5,000 transfers, one sync at the end. It kept no transfers. |

redb was not tried again: it was [the slowest](log-and-index.md) at the same kind of inserts.

## Measurements

One run each, on 8-core virtual machines with the files in memory. Our look-up also reads and unpacks the transfer.

| | Runs | fjall | |
|---|---|---|---|
| Transfers | 10 million | 1 million | 3 million |
| µs a transfer | 4.6, with writing the parts | 24 | 20 |
| Bytes a transfer | 25 | 42 | 51 |
| Peak memory while writing, MiB | 125 | 272 | 420 |
| Miss, p99 in ms | 0.2 | 0.01 | 2.1 |

fjall was not tuned, and its larger run was asked 5 s after the last write, perhaps while it was still compacting.

## The choice

Our own runs. The parts take 215 of the 250 bytes, so fjall's index alone would miss that goal, and at 500,000 transfers/s it would
need ten cores. Runs also go through the `Disk` trait, so the simulator and the crash tests cover them.

They have no filters, so a miss reads a page or two of every run. That keeps memory flat, and is why there must be few runs.

## The store by itself, in release 0.5

`cargo bench -p headwater-store --bench history` writes [history](../../docs/internals/storage.md) with the main job's kind of traffic: 16 members, and
50 transfers a round. A fresh process then asks each question 2,000 times, or 200 from a cold cache.
It ran on virtual machines with 8 AMD EPYC cores, built without link-time optimisation. **The 100 million were in memory**, as no disk at hand was large enough.

| Transfers, and where | 1 million, memory | 100 million, memory | 1 million, cold disk | 40 million, cold disk | Goal |
|---|---|---|---|---|---|
| Bytes a transfer, with the index | 241, 241, 240 | 239 | 241 | 239 | 250 |
| Look-up that hits: p99, ms | 0.45, 0.44, 0.41 | 0.52 | 1.7, 2.0, 2.5 | 3.7 | 10, and twice that at 1 million |
| One that misses | 0.39, 0.38, 0.25 | 0.42 | 2.4, 3.1, 3.3 | 8.8 | The same; missed on a cold disk |
| A receipt | 2.7, 2.2 | 2.9 | 5.5, 4.9, 6.1 | 8.4 | The same |
| Opening the store, ms | 33, 38, 36 | 89 | | | 1,000 more |
| The reader's peak memory, MiB | 35 | 35 | 35 | 35 | 64 more |

The 100 million were logged at 500,000/s, and history was never more than 1.5 s behind. Real members wrote 228 bytes a transfer in a head of four.

## Filters, in 0.10.0

A miss decoded a whole leaf of every run, which was 86% of the look-ups that a starting node made. Each run now has a Bloom filter.

| Option | Why, or why not |
|---|---|
| A filter in memory | It would grow by over 3 bytes for each transfer of history. |
| A file of its own | One more sync and rename for each part. |
| At the end of the run's file | A merge would have to hold all of it until then. |
| Points to skip to in each leaf | A miss would still read two pages, and all leaves would have to stay in the system's cache. |
| **Pages among the run's own, in sections of 256 KiB** | A miss reads one page. Memory has 20 bytes for each 260,000 keys. 0.9.0 passes over such pages, and its own runs get a filter when they are merged. |

The bits are our own, and not those of the library that the log's filters use, because they are stored: a new version that hashed otherwise would make saved transfers unknown. Volumes in an object store have no filter.

It adds a byte for each distinct key. A test finds that under one miss in 22 reads a leaf. On real processes with 1.1 million transfers, a look-up of an unknown id took 70 µs of its thread before, with two runs, and 41 after, with four.
That is one run of each on a busy machine, and includes the search of the log. **The filter's own gain, and what it costs a merge, were not timed.**
