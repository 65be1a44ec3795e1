# What a step waits for

## The problem

Sixteen lone members at 20,000/s had a p99 of 31 to 33 ms, and the bare prototype 11 to 12. [The shell's entry](a-shell-for-beats.md#what-is-left) had guesses at why, and none had been timed.
**The goal is still missed by about three times.** The changes below shorten a step, but the closing runs show no gain in the p99, which the shared disk decides.

Variants took turns of one second within a run, with 2 million entries on 32 virtual Zen 3 cores. Cells are the median p50, and then each second's p99, in ms. One second in a checkpoint is far slower than one outside it,
so small differences mean nothing. The switches and their script are in `026935c6`.

## Taking things away

These break the product, and only bound what can be gained. The last three rows had two seconds each, at the run's end.

| Without | p50 | p99 | Step | Sync |
|---|---|---|---|---|
| Nothing | 15.2 | 35, 32, 35 | 3.81 | 1.33 |
| The wait for the votes' check | 14.8 | 31, 26, 24 | 3.53 | 1.44 |
| Checks of peers' transfers | 9.7 | 17, 20, 20 | 2.46 | 1.05 |
| Zeros for spare segments, in a run of its own | 15.7 | 28, 27, 22 | 4.10 | 1.85 |
| Direct writes and syncs in the background | 13.7 | 40, 23 | 3.51 | 1.31 |
| The log's flush | 12.0 | 16, 22 | 2.88 | 0.67 |
| Those two, and peers' checks | 9.4 | 20, 16 | 2.24 | 0.57 |

The prototype's step took 2.05 ms beside these, with all its checks and syncs. So no one cost explains the gap. In a step, the thread that votes spent 0.27 ms on reading, 0.63 on polls and executing, 0.12 on submitting the write,
0.29 on sending, 0.43 on votes and 1.10 on transfers. Its helper worked for 1.50 ms.

We had blamed the zeros, which are a third of all bytes. But without them each sync takes 0.5 ms longer. The disk's counters show nearly three requests for a sync. We take them to be the data, the flush, and the file's time, which ext4
without a journal writes at once. Single requests were not traced.

## Each change by itself

| Change | p50 | p99 | Step | Kept |
|---|---|---|---|---|
| None | 15.2 | 35, 32, 35 | 3.81 | |
| Votes are checked by fours as they come | 13.4 | 25, 23, 22 | 3.41 | Yes. The sync starts 0.29 ms sooner, for 0.09 ms of CPU. |
| The thread that votes takes checks only while a round waits for them | 22.4 | 44, 83, 24 | 5.27 | No. One helper cannot keep up. |
| Batches of 6; of 24 | 17.5; 14.5 | 26, 33, 38; 21, 28, 29 | 4.57; 3.74 | No |
| A second helper | 15.9 | 23, 25, 25 | 3.95 | No |
| The helper spins for 0.2 ms | 16.8 | 41, 26, 31 | 4.23 | No |
| Streaming every 4 transfers; only with a beat | 14.7; 14.4 | 25, 26, 21; 43, 32, 23 | 3.77; 3.81 | No |
| Each member on two cores of its own | 14.2 | 21, 27, 22 | 3.56 | No |

Logging votes unchecked, as the prototype does, could now gain only another 0.1 ms a step, so it was not built.

In the next run the disk slowed down after 25 s, which hid most differences. Small jobs that a free thread joins, with a pool for the helpers alone, took the stage `run` from 1.14 to 0.89 ms there, though in shorter steps. They were kept,
and so was sending a beat before submitting the write. **Neither was shown to gain by itself.** All the kept changes together, with uneven parts too, gave 12.8 and a median p99 of 23 over nine seconds.
Sealing only what was streamed a step earlier gave 15.2 and 23 beside that.

## The disk decides the tail

The last member to sign had waited for its sync in four steps of five. Of the 45 slowest steps, every one was a sync of over 20 ms. The sixteen members write 420 MB/s to one virtual disk, and only a third of that is the log.
These are two seconds each, one after another, with the kept changes:

| Paused | p50 | p99 | Step | MB/s |
|---|---|---|---|---|
| Checkpoints | 14.5 | 35, 35 | 3.81 | 445 |
| And history | 11.5 | 22, 18 | 2.94 | 284 |
| And the segments' indexes | 10.7 | 17, 16 | 2.71 | 234 |
| And the zeros | 10.6 | 17, 532 | 2.60 | 204 |

The 532 was in the run's last second, as all the paused work began again.

Indexes are synced at every 128 KiB, and all members end a part of history at the same round. `cb7626b8` writes indexes directly under light traffic, and gives each member's parts another size.
In whole runs of 7 s that gave p99s of 39.9, 30.4 and 25.7, against 39.0, 44.1 and 34.9. It is not in the product, because the two changes were not timed apart, and their cost to look-ups and to a group's object store is unknown.

## A lone transfer

| Change | p50 | Beside it, unchanged |
|---|---|---|
| No closing frame | 9.3 | 9.6 |
| Votes checked only in full sets | 9.2 | 9.3 |
| Spinning for 0.5 ms; for 1.5 ms | 7.4; 12.2 | 9.3; 10.4 |
| Sleeping 30 µs at a time, unwoken by sockets | 8.7 | 10.4 |
| Each member on cores of its own | 7.0, 6.9 | 9.3, 10.4 |

So the closing frame was a wrong guess. The threads that vote queued for 1.5 cores in all while 28 were idle, probably because a write to a local socket wakes its reader on the writer's core.
Members on separate machines do not meet that, so nothing was changed.

## Three sites

Letting votes wait for the tick's beat gave 130 / 148 and 161, against 125 / 151 and 161. It halved the time spent sending. But a beat has one header, so a member that fell behind stayed behind.
`cb7626b8` lets a second header leave at once, and was not timed.

## Leads from reading the code

A later reading looked for what bursts beside the log. **None of this was built or timed,** because wrong answers elsewhere had to be fixed first. The sizes are arithmetic, for one member at 20,000/s.

| What | How it bursts today | What to try | What to check |
|---|---|---|---|
| The end of a part, about every 4 s | Every member sorts the part's postings at the same round, and writes about 2 MB with a sync after each 128 KiB. That is often enough to decide a p99. Every eighth part then starts a merge, also at all members together | Direct steps with one sync at the end, and a pause between them | Look-ups then read the disk. At the peak that took 0.30 cores in place of 0.11, so heavy traffic should keep the cache |
| The same | | Put members out of phase | `cb7626b8` takes a part's size from the index's secret, which each node draws for itself. But a group's nodes share one folder in the object store [because they cut the very same parts](history-parts.md), so that would probably triple what they store. The size must follow from the member |
| The end of a segment, about as often | About 3 MB of index, in some 25 synced steps in a row | The same direct steps. The file needs no sync at all, as its pages have checksums and it can be made again | A start after a power cut would rebuild more of them |
| Zeros | Only until segments are recycled, which takes two checkpoints, or about 90 s | Reserve the space instead. That was [tried](one-machine-latency.md#the-second-pass) only with buffered writes | A file system with a journal then commits at each sync. Recycling sooner is no way out, as peers catch up from the log since the certified checkpoint |

Two guesses concern the sync itself, which took 1.33 ms with peers' checks and 1.05 without. The thread that votes sees the write's end only between two batches of checks. And we believe that the kernel finishes a synchronous direct
write on a worker that is bound to one core, where it can queue behind a check. A trace of the block layer beside the stage marks would tell the two apart.

None of this can reach the goal by itself: with all those writes paused, the p99 was still 16 to 17 ms.

## What is left

1. Time the two changes of `cb7626b8` to indexes and parts apart, and keep what gains.
2. Write less beside the log, by the leads above, and have one index in place of two.
3. Time the whole of `busy-head.toml`. The one long run had seconds with a p99 of 100 to 200 ms, all from the disk.
4. Give each member a disk of its own, and try AVX-512. Neither has been measured with beats.
5. A test with real processes in which the ring's write hangs. Failing it needs only a limit on file sizes, and is tested. Hanging it needs a mount, and so privileges.
