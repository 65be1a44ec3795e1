# Statements of any age

## The problem

A statement took 1 to 6.5 ms a line. For each stretch of its lines it fetched and checked every transfer up to the next certificate, after reading the same rounds once more as a feed in JSON.
A period in the middle of history also read the address's feed from there to the present, for its opening balance. The aim was 1 s for 10,000 lines at any age.

## The lines

| Option | Verdict |
|---|---|
| Take the lines from the feed, and prove only the two ends | Not built. A member can leave a line out today, but could then make one up. |
| A Merkle proof for each transfer | Not built. It proves no payer, and the member would hash the whole round to make it. Under beats a round has a few dozen transfers, so sending it costs little more. |
| A header that proves one transfer's payers | Not built. Every member would pay for it in every round, and old history would lack it. |
| The index names the rounds, and each comes with bare headers up to a certificate | Chosen. It proves what was proven before. |

A certificate is passed over if the next wanted round is within eight, and 128 rounds' signatures are checked in one batch.

The floor is set by history's blocks. One of 128 KiB takes about 0.15 ms to read, hash and unpack, and a profile showed unpacking to be most of a reader's cost.
An address with one line in each block therefore needs 1.5 s of the member's time for 10,000 lines, and more where the certificate is in the next block.
Blocks of 32 KiB would cut that, but make each part's table four times as large, and a node with a store keeps 8,192 of those. They were not built.

## The opening balance

| Option | Verdict |
|---|---|
| Sums of movements in the index | Not built. About one more posting for each transfer, on the path that sets the peak. |
| Remember the balances that statements have counted | Not built. The first statement of each address would still read all its history. |
| Keep whole checkpoints | Not built. They are ten times the size of their balances, and would need their own upload, expiry and repair. |
| A checkpoint's balances as postings in the index | Chosen. Merging, volumes, expiry and a new disk need no new code. |

A posting has ten free bits where it names a slice, so an amount is up to eleven postings of six bits each. Two parties that shared a hash would get a wrong balance, so these hashes have 60 bits under the index's secret.
With a million balances, one question in 10^12 would be wrong. A run that is made again has no balances, and its missing amounts would read as 0. So a marker in the same run says that they are there, and a question is asked again if the runs changed meanwhile.

Each node picks its moments at random, and reads a piece every 3 ms. What is left of the count is the address's movements among up to 2.5 million transfers, read through four feeds at once.

## Readers who are behind

They shared 0.16 core at 20,000 transfers a second, however many cores were idle. Threads of the lowest priority were not tried, because readers take locks that the log takes too.
They now also get a third of the cores that the node and other programs leave idle.

## Measurements

`scripts/readers_trial.py` ran two members at 20,000 transfers a second, with 400,000 entries, `cores = 3` and `history_mib = 128`. The statements cover 7 s from the middle of the first 24.
Both members, their clients and the readers shared **three cores of a busy Zen 5 machine**. There were three runs of each build in turn. The changes were not timed apart, nor at other ages.

| | Before | Now |
|---|---|---|
| A statement of 5,800 to 6,900 lines, s | 2.71, 2.55, 2.72 | 0.94, 0.99, 0.71 |
| One of about 600 lines, s | No line within 3 | 0.62, 0.56, 0.47 |
| One of 13 to 80 lines, s | 0.40, 0.80, 1.93 | 0.07, 0.15, 0.19 |
| The slowest of 16 readers far apart, addresses ranked 33 to 48, times real time | 1.2, 1.3, 1.1 | 7.9, 9.2, 8.3 |
| The same for the 16 busiest addresses | 0.7, 0.7, 0.6 | 2.5, 2.8, 1.8 |
| The main job's p99 in the two calm spans around the first readers, ms | 52 and 49, 68 and 64, 41 and 42 | 39 and 54, 35 and 28, 36 and 117 |
| Its p99 with those readers | 39, 52, 40 | 93, 69, 143 |

**10,000 lines in 1 s is missed.** By extrapolation a busy address takes 1.1 to 1.6 s, and one with few lines about 9 s. Readers meet five times real time, but not those of the busiest addresses.

The readers doubled the p99 here. The node took cores for idle that its peer and its clients were using. It now also goes by the machine's idle time, which was not timed, and does not see a set of cores that it is pinned to.

After the first full [clearing day](the-clearing-day.md), one sub-account's 658 lines took 2.0 and 2.2 s at an idle member, and 5.5 s of the command's own CPU.
A profile showed that to be the decoding and hashing of others' transfers, as a line's whole round is read and the overloaded head had made large ones. Smaller blocks would not help there. Only a proof of one transfer with its payers would.

## What is left

1. The cost to the main job's p99 and peak on a quiet machine. **The limit of 5% is not shown.** At 500,000 transfers a second the readers' least share is 1.5 cores, which would break it.
2. Smaller reads than a block, and a count from the nearer of two kept balances.
3. Kept balances for history that is filled in, or from before 0.8.0.
