# A shell for beats: the log without a thread, and one queue of checks

## The problem

Sixteen members at 20,000/s had a p99 of 40 ms on Zen 3, and a bare prototype with the same signatures, encryption and syncs had about 12. The step itself
[became one beat](beats.md). This entry is about what runs around it. Each append went to the log's thread, through the page cache and an `fdatasync`, and came
back by a channel. History and checkpoints synced buffered writes beside it, and upkeep listed the data folder three times every 20 ms.

Figures are p50 / p99 in ms, from runs of 4 s with 200,000 or 400,000 entries, on 32 virtual Zen 3 cores without AVX-512. Those are halves of 16 real cores, so
each member has one real core. Compare only within a table. The variants are environment settings in `aa5bd3ce` and `b94387e1`.

## Before beats, nothing helped

| Variant | Runs | CPU, µs a transfer |
|---|---|---|
| The log's thread, with direct writes | 23.8 / 41.1, 21.6 / 35.3 | 68 |
| io_uring | 22.8 / 44.9, 23.2 / 42.9 | 67 |
| And the thread that votes takes checks first | 29.5 / 45.9, 23.4 / 42.0 | 58 |
| And batches of 12 | 32.1 / 48.4, 29.2 / 48.2 | 60 |

The first two rows lost a third run to the stall described below. The other two had p99s of 589 and 117 in theirs, while the host withheld 13 and 2 cores. We had guessed that a check is best made where it arrives.
But the thread that votes was already half busy with three messages a round, and checks came one at a time, so the helper got none.

## With beats: each change by itself

The first row is the design that was kept, and each other row differs from it in one way.

| Variant | Three runs | Mean step | CPU | Kept |
|---|---|---|---|---|
| io_uring, helper first, batches of 12, and the last checks split in two | 14.7 / 24.8, 13.5 / 22.5, 14.7 / 26.0 | 3.6 | 69 | Yes |
| The log's thread, with direct writes | 16.0 / 31.5, 15.5 / 29.9, 16.2 / 26.8 | 4.1 | 69 | Where io_uring is refused |
| Batches of 24, not split | 16.4 / 31.5, 14.5 / 26.7, 15.2 / 28.0 | 3.9 | 67 | No |
| Every check of transfers on other threads | 16.2 / 29.1, 15.7 / 27.1, 14.8 / 23.7 | 3.9 | 74 | No: the voters queued for a core ten times as long |
| Clients' transfers checked on another thread | 14.4 / 23.5, 14.9 / 24.8, 14.2 / 26.3 | 3.6 | 71 | No |
| Streaming every 6 transfers, and checking votes every 8 | 14.2 / 31.2, 14.8 / 31.5, 14.0 / 28.0 | 3.6 | 72 | No |
| Spinning for 1 ms before sleeping | 11.5 / 22.1, 12.9 / 26.2, 14.1 / 29.2 | 3.3 | 83 | No: a fifth more CPU, and the same p99 |
| Naps of 30 µs in place of sleeping | 15.6 / 29.7, 18.7 / 38.5, 15.0 / 30.8 | 4.2 | 71 | No |
| History and checkpoints in buffered, synced steps | 14.8 / 24.7 (one run) | 3.8 | 68 | Only for indexes |

Direct writes for history gained far less than the prototype's 1.6 ms, perhaps nothing. Its other choice was one burst a second, and we had already written in
small steps. Indexes went back into the cache, because look-ups at the peak took 0.30 cores in place of 0.11.

Two changes were kept on reasoning, and not timed by themselves. Upkeep lists the folder only when a segment, a checkpoint or the log's start has changed, or
traffic has paused. A group's light entries are read and written by the thread that votes; the connection moves to a task while frames of 128 KiB pass.

## io_uring can block

The guard runs on the thread that votes, so that thread must never wait for a disk. Submitting is meant not to wait. But a profile shows ext4 updating the file's time
inside the call, which can wait for a hung journal.

| Option | Verdict |
|---|---|
| Force each write onto a kernel worker | Not built. It is the hand-off that we set out to remove, and `compio-driver` has no such flag. |
| Move the guard to a thread of its own | Not built. A member with a hung disk must also close, answer its status and hear its peers. |
| Let go of the member during the call, so that another thread can run it | Chosen. It costs one uncontended lock for each write, and four looks a second. |

With the call made to hang in a real node, the node contested a stale close and was paid in full. `voting_thread.rs` has the unit test.
We took `compio-driver` because it is safe, owns the buffer during a write, and can ring an eventfd that Tokio watches. `io-uring` needs `unsafe`, and we found no way to watch an `a10` ring from Tokio.

A failed or short write is [a slow disk](../bugs/an-error-is-a-slow-disk.md) as before: the log's thread writes the records again, in a fresh segment. **Tools that inject faults
into libc or by `ptrace` do not see the ring's writes.** They still hit each new segment and each retry. To hit every append, make `io_uring_setup` fail too.

## A stall that the trials found

Four of nine quick trials saved nothing for 12 s, and we first suspected a lost wake-up in the new code. The logs showed rounds being certified and never held, until the next block.
The benchmark sets a head up with blocks by hand, which give a lease of 5 s, and then sets 20 s blocks. A long poll that began just then waited for the new block time,
while the lease still went by the old one. A poll now lasts no longer than the block time that its follower knows.

## What is left

With 2 million entries, on another such machine, the product had a p99 of 33.2, 30.8 and 54.1 ms. Release 0.7.0 had 50.2, 40.7 and 58.9, and the prototype 11.7, 10.9 and 21.1.
The host withheld cores in the third lap. **The goal of 1.25 times the prototype is missed: it is 2.8 times.** [That build's figures](../earlier-figures.md#an-earlier-build-of-080) have every row.
A wait is about four steps in both programs, so the step is what differs. The prototype reports only its step and its sync, so its other stages are one remainder.

| Stage, in ms | Product | Prototype | Why, as far as we know |
|---|---|---|---|
| Sync | 1.7 (mean) | 0.75 (median) | Sixteen members write to one disk at once. In a trace of four members, the log wrote 57 MB in 2 s, history 41, and checkpoints and zeros for spare segments 112. The prototype writes no zeros while it runs. |
| Check the votes, before the sync | 0.54 | 0 | The prototype logs beats unchecked, and checks them during the sync. |
| Sign, send, and wait for the slowest peer | 1.9 | 1.2 | Mostly the spread of the sixteen syncs. A beat can also arrive while the thread is in a check. |
| The step | 4.2 | 1.95 | A step twice as long also has twice the transfers. |

These were our guesses at what to try next. [A later entry](what-a-step-waits-for.md) has the results.

1. Write less beside the log. Segments are recycled only once two checkpoints have passed, so short runs pay for zeros throughout. Time the whole of `busy-head.toml` first.
2. Start the sync before the votes are checked. Checking them eight at a time cut that stage to 0.30 ms, but we timed that only together with more streaming, and the pair gained nothing.
3. Let the thread that votes take no check while it waits for beats.
4. A lone transfer became slower: 10.3 to 11.6 ms, against 9.7 to 10.0. Its syncs take 1.4 ms though they are tiny. We suspect the closing frame, which is now a write of its own, and segments that are not yet zeroed.
5. One run of five members had a p99 of 149 ms with a median of 9.1. We did not trace it.
6. A test with real processes in which the ring's write hangs or fails. Today those have unit tests, and the hang one trial.
