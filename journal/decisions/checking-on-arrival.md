# Checking on arrival, or by round

## The problem

Checking and executing was the longest stage: 7.2 ms of a 25 ms wait. A member streamed its transfers only once it had an eighth of
a round, so most travelled with their seal, and every member checked them at the same moment, after the last seal.

## Options

Sixteen members shared one 32-core machine without AVX-512, at 20,000/s with 400,000 entries, built with thin link-time
optimisation. Pairs are p50 / p99 in ms, from runs of 6 or 7 s. The variants are environment settings in `9653977`, and
`af9c47c` removed them.

| Variant | Two runs | CPU, µs a transfer |
|---|---|---|
| Before | 22.6 / 34.4, 22.6 / 37.0 | 72, 63 |
| By round: one batch | 37.9 / 58.9 | 52 |
| Two batches a round, not four | 26.9 / 42.3, 26.7 / 40.9 | 61, 60 |
| **Waiting transfers leave with each signature** | 19.8 / 32.1, 20.6 / 33.2 | 72, 72 |
| A round starts when the last is saved, not held | 26.2 / 43.4, 28.1 / 46.5 | 59, 59 |
| Each vote is checked as it comes | 22.2 / 35.6 | 66 |
| No invariants are asserted | 22.0 / 36.0 | 70 |
| Segments are not zeroed: a third fewer bytes | 23.2 / 39.9 | 63 |

A second series, on another such machine. A star marks a run in which the host withheld a core.

| Variant | Two runs |
|---|---|
| Before | 32.1 / 51.6 (the machine's first run), 22.8 / 34.4 |
| Transfers leave with each signature | 20.5 / 32.0, 25.4 / 41.6* |
| **Checkpoint pieces are made one poll after the round** | 24.7 / 38.0, 22.7 / 35.0 |
| Votes and answers leave before the next round runs | 22.5 / 36.1, 29.8 / 50.8* |
| Those three together | 20.5 / 32.1, 20.4 / 34.2 |
| And background threads at nice 5 | 19.9 / 30.8, 20.9 / 33.5 |
| Or a scheduler slice of 100 µs for the member's and the log's threads | 19.3 / 30.4, 18.5 / 29.0 |

The last two were set from outside the process, and are in no commit.

## Decision

Transfers leave with each signature. That needs no more writes, and peers check them while the certificate syncs. Larger batches save CPU
and cost far more in waiting.

Putting off checkpoint pieces is kept on reasoning alone, as it showed no gain: they were made between executing a round and logging it.
The short slice gained a tenth, but `sched_setattr` needs unsafe code, which the workspace forbids.

## What we got wrong, and what is open

- We suspected the invariants that every poll asserts. They cost nothing that we could measure.
- The tenth gained here did not show at p99 against 0.4.0, which writes no history.
- Nothing here ran with AVX-512, where a batch has a larger fixed cost, and **nothing ran at high rates**. The highest rate is well
  below 0.4.0's, and we have not told these two changes apart from history and judging before streaming as its cause.
- Zeroing in steps of 256 KiB gives the file large folios. In a bare test syncs were no slower, but the kernel counted 280 KB for each, not 25.
