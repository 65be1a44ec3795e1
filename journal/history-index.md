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
