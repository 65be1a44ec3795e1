# A smooth background

## The problem

[The slowest 1% of the main job was all disk](../where-the-time-goes.md). Sixteen members share one disk there, and two thirds of its bytes are not the log. Members log the same rounds, so they also ended their parts of history, indexed them and merged at the same moment.

## Options

Runs of 20 or 25 s on 32 virtual Zen 3 cores with no AVX-512, with `quick` builds and clean audits. Each cell lists every run in which the host withheld under half a core. It withheld 1.7 to 10.6 in nine other runs, whose p99 was 136 to 3,682 ms.
The switches are in `c5bebee5` and `3f4607ba`.

| Change | p50, ms | p99 | The median second's p99 | Bytes a transfer | Kept |
|---|---|---|---|---|---|
| None | 14.8, 16.8, 13.3 | 110, 47, 29 | 25, 32, 22 | 1,387, 1,305, 1,384 | |
| **Each member's parts have another size** | 14.3, 14.1, 13.0 | 31, 39, 22 | 24, 22, 21 | 1,403, 1,355, 1,394 | Yes |
| Gaps: one background write after each of the log's | 17.6 | 53 | 35 | 1,330 | No |
| Sizes and gaps | 13.9, 12.9 | 32, 25 | 23, 20 | 1,365, 1,400 | No |
| Space is reserved for new log files, and not zeroed | 15.9 | 87 | 27 | 926 | No |
| All three | 14.4 | 24 | 22 | 966 | No |
| A bound: no zeros, history or indexes | 13.3 | 25 | 20 | 670 | |

**Sizes** had the lower p99 in each of three pairs, but the ranges overlap, so the gain is likely and not proven. It comes near the bound, which leaves the background little more to give in a short run.
The size follows from the member's funds key, so that a group's nodes cut the same parts. The price is that members' parts are no longer identical files, so `share_copies.py` saves less.

**Gaps** were expected to gain most, as the log would never queue behind a background write. Beside sizes they gained nothing that shows. On a shared disk one member's gap is another's sync. They were not tried with a disk for each member, where members wait only 3% of their time for it.

**Reserved space** would nearly meet the goal of 900 bytes, and makes every sync record its new blocks. With `fio` on a busy machine, a synced write of 32 KiB on ext4 with a journal took 0.37, 0.33 and 6.5 ms at the median, against 0.17, 0.21 and 0.26 over zeros.
A head zeroes only until it reuses its log files, which is 80 s for a busy one and days for a quiet one. So the goal would be met by slowing down most real heads.

## The spells are the machine's

Long runs have spells of slow syncs, which set their p99. A bare loop of syncs, with no product running, has them too. One run each:

| Beside the loop | Its p99, ms | Spells |
|---|---|---|
| Nothing | 0.4 | None in 180 s |
| 330 MB/s into new blocks | 6.0 | Two in 100 s, of 9 and 12 s, with p99s up to 33 ms |
| 330 MB/s into files that are deleted after 13 s | 3.0 | None like those, but a stall of 40 to 100 ms whenever 1 GiB is freed at once |

So we take them for the host's write-back of blocks that are touched for the first time. A young head touches 1 GB for each member's log, and its spell ends when it reuses those. A shorter log would shorten the spell, and needs more frequent checkpoints.

## What is left

- **Bytes: 1,160 to 1,230 over 120 s, against a goal of 900.** About 230 are zeros. One index in place of two would save 41, and was not built.
- A segment's first write still goes through the log's thread, about every 3 s at each member.
- Freeing is not paced between files. All members free their old indexes at the same checkpoint.

[A leaner log](a-leaner-log.md) goes on from here.
