# What the log and history cost a transfer

## The problem

At 500,000 transfers/s a member of 8 cores has 16 µs a transfer, and signatures take over half. The store took 4.4 µs. A profile
showed a quarter of that in zstd, and much of the rest in decoding transfers only to encode them again, and in sorting.

## Measurements

`cargo bench --profile quick -p headwater-store --bench history -- --only-write --transfers 5000000 --round-transfers 2500`, at 500,000/s on a quiet
32-core AMD EPYC virtual machine without AVX-512. CPU µs a transfer, medians of three runs. One transfer in 167 is looked up.

| | Log | Its index | History | Look-ups | Append p50 / p99, ms |
|---|---|---|---|---|---|
| Before | 0.26 | 0.16 | 2.57 | 0.52 | 4.8 / 9.3 |
| **Now** | 0.21 | 0.20 | 0.91 | 0.27 | 2.5 / 7.8 |
| Now, but zstd's level 1 | 0.21 | 0.19 | 1.73 | 0.27 | 4.5 / 8.7 |
| Now, but zstd's level -7 | 0.22 | 0.20 | 1.17 | 0.27 | 2.8 / 7.7 |
| Now, but only 16 MiB of rounds in memory | 0.22 | 0.21 | 0.95 | 0.28 | 2.7 / 7.9 |
| Now, but old parts stay in the page cache | 0.22 | 0.20 | 0.87 | 0.27 | 2.6 / 7.9 |
| Now, but a sync every 256 KiB | 0.22 | 0.22 | 0.99 | 0.29 | 2.4 / 7.4 |
| Now, but one sync for each file | 0.23 | 0.21 | 0.89 | 0.28 | 2.8 / 11.8 |

Merging the index comes on top. Its figure has two levels, probably by whether a large merge falls into the run: about 0.22 and 0.50 µs, and before
0.3 and 0.65. In all the store takes 2.05 µs, where it took 4.44. **The aim of well under 1.5 µs is missed**: the log, its index and history alone
take 1.3, and merging grows with history's length. With rounds of 150 transfers the whole is 2.3 µs, where it was 3.4.

| Change | Gain by itself, µs |
|---|---|
| Transfers stay bytes, and postings are sorted by buckets and encoded without branches (not measured apart) | 0.84 |
| zstd's level -7, for 3 more bytes a transfer | 0.56 |
| Under heavy traffic, our own writer of zstd frames, which looks for repeats only where keys start; 9 more bytes | 0.26 |
| Chains in place of repeated sorting, in the newest segment's index, with faster checksums | 0.25 of look-ups |
| Syncs in steps | None; 4 ms off the log's p99 |

Levels -14 and -30 saved under 0.2 µs more on a busy machine, for 16 and 25 more bytes. The library reads our frames, so the format is unchanged.
A test unpacks 600 random ones, and debug builds unpack every block that they write.

## Wrong guesses

- **Reading back from the log was not the cost.** A writer that keeps up already found its rounds in memory. The larger cache gained nothing here.
- **Dropping old parts from the page cache gained nothing on the quiet machine.** On a busy one, faulting in fresh pages took up to 0.5 µs in some
  profiles, and none in others. It stays, as it bounds the cache, but its gain is not shown. Nor is that of steps over 256 KiB.
- **Segments were already recycled**, but only 16 of those that a checkpoint frees, and only if upkeep had a spare ready. Both limits are gone.
  A log that is still growing has nothing to recycle, and is filled with zeros as before.

Reasoned, and not built: leaving applied transfers out of the log's index, as history's has them too. It would save about 0.15 µs, but a resend
would then read every run and unpack a block.

## Readers

A far receipt unpacks a block for most of its 64 headers, and four clients took about 0.6 of a core. Readers of old history now rest after each read,
while the head is busy, so that all share a tenth of a core, and more as traffic grows. Reads that memory answers are free, as a wallet must keep up.

`scripts/history_trial.py`, 16 members at 20,000/s on such a machine, three runs: the p99 while reading was 38 and 36 ms, against 41 and 41 before it in the
same runs. In the third it was 196 against 46, while the host withheld 4 to 11 times as much CPU; the cause is not proven. The readers got 27 to 42 reads a
second, where they had about 200 in 0.5.0.

Filling in rests twice as long as each offer took. The trial first showed nothing missing, because with 2 million entries no new checkpoint was certified before
the disk was lost, so the member replayed all the traffic. With 400,000 entries it fills in for over 10 s. The p99 in ms, in three runs:

| Two calm spans | Reading, 60 to 73 times a second | Filling in, from 6 s after the loss |
|---|---|---|
| 48, 53 | 45 | 76 |
| 33, 29 | 31 | 33 |
| 42, 33 | 35 | 44 |

Reading is within 25% of the calm spans' mean each time, and filling in twice. In the first run the host withheld the most, 141 core-seconds against 12 and 39.
In the second, the three seconds after the backlog had p99s of 39 to 58, which the last column leaves out.

That pace was too slow. Under the independent checker, a wiped node filled in 600 to 950 snapshots a second, 1.5 MB/s, and missed its 90 s once history had 85,000.
We first blamed the loaded machine. A trace of 770 offers of 256 KiB showed a 52 ms round trip, 12 ms of work and 24 ms of rest, one after the other. Over any
50 ms link that is less than a head makes at 20,000/s. Offers are now 1 MiB, as votes no longer wait behind them between peers, and the wait for one counts as rest.
The table above is from before that change.
