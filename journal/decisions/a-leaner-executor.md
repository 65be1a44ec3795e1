# A leaner executor, and a quicker replay

**Problem.** Executing took 1.4 µs a transfer, where a prototype with no lists, owners or roots took 0.35. A restart with 2 million
entries stalled the head for 1.4 to 2.4 s, mostly to run up to a million transfers again. **Both goals, 0.35 µs and 0.7 s, are missed.**

## Each change

`state_cost` with 2 million entries, roots included. Neither machine was quiet, and most single steps are smaller than the noise.
The Zen 5 column is the median and range of nine runs' median rounds, in random order. The other machine has no AVX-512. It gives two runs' means.

| Change | Zen 5: a round of 60, µs | EPYC: µs each, rounds of 60 | Rounds of 8,000 |
|---|---|---|---|
| Before | 109 (95 to 121) | 2.21, 3.06 | 1.87, 2.73 |
| Records that a checkpoint shares (`63f4ce28`) | 113 (88 to 119) | 2.29, 3.13 | 2.16, 2.89 |
| Transfers' views (`69b347ac`) | | 2.47, 3.74 | 2.01, 3.41 |
| Buckets of one cache line; a signpost for one record in 256, not 32 (`886cda65`) | 109 (85 to 131); 100 without the views | 2.37, 3.05 | 1.88, 2.56 |
| Prefetching transfers; one buffer for the record; roots on two more threads (`ca6fe5d2`) | 103 (81 to 113) | 2.44, 2.88 | 2.01, 2.34 |
| Prefetching payers' owners, and full buckets' neighbours (`80a2bfcc`) | 99 (82 to 105) | 2.85, 2.98 | 2.11, 2.23 |
| Lending inputs to the check, with no copies | 101 (84 to 105) | | |

The index is the one gain that every pair shows, at about a tenth. Views move some parsing to this thread, and halve decoding elsewhere.
In all a light round is about 7% shorter on Zen 5, and no shorter on the other machine.

## What failed

- **Roots on other threads.** From 1,500 transfers on, two new threads hashed the transfers' root and the record while the first did the owners' tree.
  The table shows no gain. On three busy Zen 5 cores a round of 8,000 took 9.8, 16.8, 16.9 and 17.5 ms with them, and 10.4, 11.9, 12.8 and 19.7 without.
  A member at its peak has no idle core either, so they were removed; `ca6fe5d2` has them. To gain, hashing must overlap the next round, with no waiting for it.
- **Huge pages** (`thp:always`) gave 6.5 and 5.8 ms for a round of 4,000, against 6.2 and 6.4. Rounds that grew the state paused for up to 12 ms.
- **My guess that copies and branches were most of the time.** Removing them moved the samples to the next cache miss.

## Beside the roofline

From a profile of `ca6fe5d2` on Zen 5 with rounds of 60, in µs a transfer:

| Work | Takes | What bounds it |
|---|---|---|
| Roots and the header | 0.55 | 0.44 is inside the SHA-256 and BLAKE3 kernels. The format fixes what is hashed. |
| Prefetching | 0.40 | About 19 cache lines on 14 pages, at 20 ns a line. A quarter is for the neighbours in addresses' lists. |
| Judging, applying and debits | 0.55 | The prototype's 0.35 is the aim for this row and the one above together. |

## The restart

A replay now [leaves out the hashing](../../crates/state/README.md#running-the-log-again), which is the first row. Reading and decoding have a thread each,
and hand over batches. A restored index is built shard by shard, which left a restore at 0.2 to 0.3 s.

The run on a quiet machine failed through a bug in `scripts/trial.py --kill`, since fixed. In the only pair of runs, three members and their clients shared three
cores with compilers. Three kills stalled the head for 3.0, 4.2 and 6.3 s before, and 4.2, 4.3 and 5.3 s after, which shows nothing. Neither audit found a violation,
but they left 73 and 23 transfers unsaved 12 s after the last kill, the first of each in a chain. I did not find out why.

In a profile of one start, the loading thread took 0.8 s of processor time, a third of it to restore. Opening the store took another 0.14 s.
So 0.7 s needs a shorter log. Halving the work between checkpoints would give that, at 90 more bytes to disk for each unit of work. It was not tried.

## A second pass

Median rounds of `state_cost` in µs a transfer, on a busy Zen 5, with the builds side by side in three runs. Each row adds to the one above.

| Change | Rounds of 60 | Of 6,000 | Of 6,000, all in self-custody |
|---|---|---|---|
| Before | 1.68, 1.62, 1.80 | 1.23, 1.32, 1.42 | 2.17, 2.98, 2.23 |
| The check notes withdrawals and memos, so a round reads the outputs three times, not six (`e8042e30`) | 1.58, 1.55, 1.72 | 1.21, 1.12, 1.40 | |
| Roots are offered to other threads (`ac0eb91b`) | | 1.32, 1.28, 1.47 | 2.22, 2.81, 2.65 |
| Owners' leaves are hashed together, and only those that come or go are sorted (`dcb69f46`); groups by work (`49577efc`) | 1.60, 1.55, 1.77 | 1.43, 1.42, 1.50 | 2.08, 2.04, 1.95 |

A light round is 4% shorter, and self-custody gains. **For long rounds this machine shows no gain, and perhaps a loss.** Four more runs, one at a time, could not tell the builds apart.
Unlike in the first try, a round does a root itself if no thread has begun it, so it never waits for the scheduler to start one. It was kept for what whole members did on the quiet Zen 3, where hashes cost more:
the executing thread's time fell from 2.3 and 2.4 µs to 1.8 and 1.9, and [the peak](twice-the-peak.md) rose by 4 and 6%. That is all of this pass together, and leaves out any time spent waiting for a root.

By instruction, the largest costs are all misses of the cache: 9% for the neighbours in addresses' lists, and 9% for the indexes' buckets. So no further step on one thread can give more than a tenth.

A replay now judges no round whose header counts all its transfers as applied, and a restored index is built on four threads. A restore took 186 and 225 ms against 259 and 236.
The replay also checks each round's bytes against its seals. Before, a transfer that was changed in memory before its record got a checksum could give another entry id unnoticed.

With 3 members on 5 shared cores, and about a million transfers to replay, a kill stalled the head for 1.57 and 1.46 s before, and 1.25 s after. That is near the worst case.
Five starts from such a folder took 0.58 to 0.77 s of the loading thread, a quarter of it to restore, and 0.78 to 1.34 s in all. Huge pages for the large tables alone made that 0.62 to 0.94 s of the thread, and were not kept.
**0.7 s is still missed.** Only a checkpoint twice as often would come near it, and that adds to the bytes and to the waits for syncs, which miss their own goals.

## A wiped member cannot take the present state

Peers of a stalled head could list their present state, which would spare a wiped member the rounds after the checkpoint. It was not built, because it is unsafe.
A header covers owners' totals and accounts' records, but no entry. If all peers lie, they can keep each total and put an owner's entries under an account key
of their own. The wiped member would then sign their spending. Only a digest that this member once signed rules that out, and only checkpoints have one.
What is left to try is compressing the replies, and more frequent checkpoints.
