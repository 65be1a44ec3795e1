# The ledger starts from a snapshot

## The problem

The ledger kept every block in memory, and a start replayed its whole journal. After two days of full blocks that took 6.5 GiB and 127 s, in one run on a loaded machine.
Heads stall 72 s into an outage, so from its second day a restart stalled them all. The aim was 5 s and 1 GiB at any age.

## What grew

Blocks were only part of it. The state also had each transfer's height, every deposit with its tag and running total, each head's events and raised headers, and every grant.
No rule needs those once they are final, with two exceptions that stay in memory: the last credited deposit's running total, and dropped deposits, whose inputs can come back.
A transfer with an unspent input is in no block, so even the test for a repeat reads no disk for a new offer. Mining and replay therefore never touch the store.

## Options

| Option | Verdict |
|---|---|
| Cut the journal at each snapshot, and make the store the record | Not built. It saves 40% of the disk. But a backup could no longer be a copy of one file, damage in the store would lose blocks, and every change to a type would need a migration. |
| Keep the journal, and treat the snapshot and the store as a cache | Chosen. Rows are stored first and the snapshot last, and both can be made again. The snapshot's encoding is derived from the types. |
| redb for the store | Not tried again. Transfer ids are random keys, at which it [was the slowest](log-and-index.md). |
| fjall, through the wallet's wrapper, which became `crates/table` | Chosen. Rows are ingested in sorted batches, so the store has no log of its own to replay. |

## Measurements

`cargo run --profile quick --example old_ledger -- FOLDER DAYS` makes a ledger with 100,000 unspent entries and 300 transfers in each block, and with only `FOLDER` times a start.
These ran on three cores of a busy Zen 5 machine, with the files in the page cache.

| Days | Blocks | Start, s | Memory after it, MiB | Most memory while it grew | Journal and cache, MiB |
|---|---|---|---|---|---|
| 0.03 | 129 | 0.16, 0.15, 0.14 | 65 | 145 | 13 and 24 |
| 0.3 | 1,296 | 0.26, 0.23, 0.20 | 69 | 149 | 90 and 137 |
| 3 | 12,960 | 0.36, 0.34, 0.30 | 77 | 154 | 860 and 1,277 |

**Thirty days are extrapolated**: about 0.5 s, under 200 MiB, and 21 GiB of disk. A look-up of an old transfer took 0.1 ms over HTTP at every size.

A start with no cache, as after an upgrade, replayed two days in 51 s with 755 MiB, once. That makes about 13 minutes for thirty days.

The first generator never spent its refunds, and memory seemed to grow with blocks: 213 MiB after two days. Those were 260,000 more unspent entries.

In 25 kills at random moments of the generator, a start from the cache gave the same height as a start from the journal alone.

## What is left

- Settled heads stay in memory, at a few KiB each.
- The snapshot is encoded under the ledger's read lock, so millions of unspent entries would delay a block by that long.
- Nothing reads the journal's old records until the cache is lost, so damage there is found late.
