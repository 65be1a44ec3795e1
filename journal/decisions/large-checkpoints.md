# Writing the checkpoint of a large state

## The problem

With 20 million entries the p99 at 30,000 transfers/s should be at most 1.5 times that with 2 million. It was six times, and worst while a
checkpoint was being written. [checkpoints.md](checkpoints.md) left open whether the disk or the member's thread was the cause.

## Options

`large-state.toml` for 50 s, which is one checkpoint's interval: 4 members on one idle 32-core EPYC without AVX-512, with stage logs on.
One run each.

| Variant | p50 / p99 / p99.9, ms | A second's p99 while writing | Between checkpoints | MiB |
|---|---|---|---|---|
| As it was | 23.6 / 62.8 / 91.4 | 38 to 92 | 26 to 119 | 1,860 |
| **Pieces leave the page cache once they are synced** | 18.8 / 39.9 / 49.3 | 37 to 51 | 20 to 36 | 1,855 |
| And the writing is spread over 0.8 of the interval (`WRITING_SHARE`), not a third | 19.4 / 36.3 / 43.3 | 28 to 46 | 19 to 27 | 1,905 |

We think that neither was the main one. Each checkpoint took 830 MiB of page cache at each member, and a virtual machine is slow to hand out
[fresh memory](following-the-peak.md#fresh-memory). Dropping the pages lets the next pieces use the same ones. We did not profile that step.

## Decision

A checkpoint of over 128 MiB is kept out of the cache. A restart then reads it from the disk. Smaller ones stay, as the main job's were not timed without.

Spreading gains under a tenth more, which one run cannot tell from noise. It keeps the image frozen for longer, [which lowers the peak](following-the-peak.md#the-slowest-host),
and a restart would replay a third more. It was not kept.

## What is left

**The goal is missed.** `scripts/speed-table large` then gave 20.3 / 57.9 ms, against 11.9 / 22.6 with 2 million entries and the same owners: 2.6 times.
That run was on another machine of the kind, with the first 128 MiB cached, and is close to the first row. So the median's gain has recurred, and the p99's has not.

No way of writing checkpoints would meet the goal, as the median alone is 1.7 times, and seconds with no checkpoint have p99s of up to 36 ms. Checking and executing
a round takes 5 ms, where a state of 2 million entries and a tenth of the owners takes 2.3, though the CPU for each transfer is only 15% more. We have not found
where that time goes. Huge pages for the state, and pieces that hold only changes, are the next things to try.
