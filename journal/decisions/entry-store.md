# The entry store, and checkpoints that never pause a round

**Problem.** Rounds run on one thread every 2 ms or so, against 2 million entries, and the target is a p99 of 10 ms. Any
step whose time grows with the state (a rehash, a clone for a checkpoint) breaks that. The checkpoint must also be the same
bytes at every member, because its digest goes into a header.

**Choice.** Fixed-size records in chunked slabs, found through 256 small linear-probing tables that are prefetched 64
transfers at a time. A checkpoint is the slabs' bytes, read a chunk at a time between rounds. A record that changes
before its chunk is read is kept once, as it was. [checkpoints.md](checkpoints.md) has the image that replaced this one.

## Measurements

`cargo run --release -p headwater-state --example state_cost`: 2 million entries, 200,000 addresses of which a tenth are
their own owners, 40 transfers a round, inputs drawn from all entries alike. One core of a 32-core AMD EPYC (Zen 4) virtual
machine that was busy with other work (load 40 to 50). Ranges are over three runs. Every variant had single rounds of 4 ms
or more on this machine, the chosen one too, so pauses are compared at p99.9.

| Variant | µs a transfer | The same while frozen | p99.9 of a frozen round | Memory | Restore |
|---|---|---|---|---|---|
| **Chosen** | 1.5 to 2.0 | 2.4 to 3.3 | 0.19 to 0.28 ms | 190 MiB | 0.12 to 0.16 s |
| Without the prefetch pass | 3.2 to 4.3 | 4.4 to 5.3 | 0.5 to 1.0 ms | 190 MiB | 0.11 to 0.18 s |
| Index of 256 hashbrown tables (c544188) | 2.6 to 2.9 | 3.5 to 4.3 | 0.3 to 0.5 ms | 191 MiB | 0.24 to 0.47 s |
| Copy a whole chunk at its first change (8ba506f) | 1.6 to 1.8 | 4.7 to 5.9 | 17 to 21 ms | 189 MiB | 0.12 to 0.17 s |

- **One `HashMap`, cloned** (8ba506f, `examples/plain_map.rs`) took 1.8 to 2.0 µs a transfer for the map alone, with no
  balances, lists or hashing. Its table was 452 MiB, one insert stalled for 350 to 810 ms, and the clone took 290 to 660 ms.
- **Copy-on-write chunks** look cheap, but spends land at random. The first few rounds after a freeze touch nearly every
  chunk, and so copy the whole state.
- **hashbrown** would have saved a hundred lines. It has no way to prefetch a key's bucket, and most of a transfer's time is cache misses.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, one run) were a wrong guess. Execution took 1.95 µs, within
  the 1.85 to 2.6 that the same build gave without them, and the p99.9 of a round that grew the state went from 1 ms to 6 ms.

## The owners' tree

With no self-custody owners a transfer took 1.1 µs, so hashing their tree is much of the rest. Hashing each level 16 nodes
at a time, instead of one by one (as in da334b6), gave:

| Case | One by one | 16 at a time |
|---|---|---|
| 2 million entries, 40 a round | 1.85, 1.89 | 2.04, 1.70 |
| 2 million entries, 1,000 a round | 1.88, 1.78 | 1.52, 1.53 |
| 20 million entries, 2 million owners, 40 a round (one run, load over 50) | 12.0 | 7.0 |

The last case takes 2.0 GiB and restored in 4.2 s. The same entries with no other owners took 2.3 µs a transfer, so what
limits it is the 21 levels above each changed owner. Only a wider tree, or hashing it on other threads, would lift that.

## Decided without a contest

- **The image is the memory.** Slots are handed out by a rule, so equal histories give equal bytes with no sorting. Indexes
  use a private seed and are rebuilt on loading. The price is that slabs never shrink: memory and images (139 MiB here)
  follow the most entries that the head ever had.
- **A cursor is a sequence number**, not a slot, so it outlives its entry and works at any member. One record in 128 is
  also in a sorted map, which finds a cursor's place without walking a hot address's whole list.
