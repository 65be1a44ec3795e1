# Checkpoints that list entries, and never stop a head

**Problem.** With 20 million entries the head stopped after 40 s. Its log reached `history_mib`, so it refused transfers
until a checkpoint was certified. But checkpoints were paced by transfers, and without any a member wrote one piece each
15 ms: over 150 s for 1.3 GB. The image was also the memory itself ([entry-store.md](entry-store.md)). It never shrank, and
any change of layout would have been a change of protocol. Even the order of owners' leaves, which is in every header,
followed their slots.

## The image

It now lists owners, their accounts and their entries by the numbers that they were made with. Rounds go on meanwhile.
Whatever is newer than the image is passed over, and whatever goes before it is listed is kept in a sorted map.

`cargo run --release -p headwater-state --example state_cost -- --transfers 1500000`, on a quiet 32-core AMD EPYC virtual
machine, three runs in turn. The 20 million rows are one run, with `--entries 20000000 --addresses 1000000 --self-custody 0
--round 150 --transfers 5500000`.

| Entries | Image | MiB | A piece, µs | A transfer, µs | The same while frozen | Restore, s |
|---|---|---|---|---|---|---|
| 2 million | Memory (f09cd06) | 139 | 72 to 83 | 2.2 to 2.7 | 2.8 to 3.7 | 0.14 to 0.16 |
| | **Items** | 86 | 364 to 404 | 3.1 to 3.4 | 3.4 to 3.7 | 0.21 to 0.25 |
| 20 million | Memory | 1,297 | 99 | 1.8 | 3.2 | 2.0 |
| | **Items** | 830 | 448 | 2.3 | 3.6 | 2.2 |

A transfer's time also has the new hashing of version 2 headers, the rules of room, and denser signposts. We did not
measure those apart. Being frozen adds less than it did, as a spend no longer saves its neighbours in the list.

**Our wrong guess was the price of walking lists.** We allowed 130 ns an entry. On a busy machine the first version (21cef96)
took 1,150 µs for a piece of 2,048, and 1,600 with 20 million entries, because each step waits for a cache miss and a page
walk. A first pass now cuts the lists at their signposts, one in 32 records where it was one in 128, and walks all the
stretches in step. On the same busy machine that gave 390 µs. It is still five times a copy: that is what independence of
layout costs the member's thread.

Reasoned, and not built:

| Option | Why not |
|---|---|
| Entries in slot order, without their links | The cheapest to write, but slots would stay part of the protocol. |
| Copy the memory, and sort it on another thread | It needs a second copy of the state. |
| Merge the last file with a list of changes, on another thread | The list is about 190 MB for a million transfers, and one damaged file would spoil all later ones. |
| Pieces that hold only changes | The fewest bytes, but files would share pieces, and need compacting by a rule. The next thing to try for large states. |

Nothing writes version 1 images any more. One that is pending at the upgrade is dropped by rule at the first version 2
round, which let the old copy-on-write code go.

## How often, and how fast

Bytes for each transfer fall with the interval, and a restart's replay rises with it. With 2 million entries the interval
went from 500,000 to a million, so a checkpoint costs 90 bytes for each unit of work, where it cost 290. Writing it in a
third of the interval keeps the mean replay near what it was. With 20 million the interval went down, from 5 million to 2,
for the restart's sake: 435 bytes, where it was 270. Those figures are worked out from the sizes above.

The log's limit now refuses nothing. It only makes the writer stop waiting for its turns.

A state that grows as fast as the log puts the next checkpoint off, until the interval reaches its cap. The log then outgrows its limit, by
no more than two intervals, which a test in the simulator asserts. Counting the interval from the last checkpoint's entries would end that, but
the schedule is part of what stored headers commit to.

`headwater bench workloads/large-state.toml`: 4 members on that machine and its one disk, 30,000 transfers/s, one run each.

| Run | Audit | Saved a second | Refused | p50, ms | p99, ms |
|---|---|---|---|---|---|
| As it is | passes | 29,993 | 0 | 24 | 218 |
| With 2 million entries, for 60 s | passes | 29,908 | 0 | 18 | 36 |

**The file's p99 of 25 ms is missed.** A second's p99 is 20 to 40 ms between checkpoints, and 85 to 390 while one is being
written, which is about 40% of the time. Each member then writes some 40 MB/s and makes 500 pieces a second. We have not
established whether the shared disk or the member's thread is the cause. With 2 million entries, pieces take only about 5% of
the thread and still add 15 ms, which points to the disk. A larger `WRITING_SHARE` would lower both, and lengthen restarts.
[large-checkpoints.md](large-checkpoints.md) goes on from here.

In a third run each member was killed once. The head was saving again after 17.1, 4.0, 7.4 and 8.2 s, against 29 before and
an aim of 8. The first was the busiest member. We do not know why it took twice as long.

## The pace of writing

A member writes a piece every 15 ms, or as many more as it takes to finish within a third of the work between two
checkpoints. If its log is over its limit, or the next checkpoint would be due, it writes as fast as its disk goes. The
log grows past its limit meanwhile, and no transfer is refused for that.
