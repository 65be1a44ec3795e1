# Packing wallets' traffic

## The problem

On [the clearing day](the-clearing-day.md#the-day-with-0100), 24 nodes wrote about 500 MB/s to one disk for only 5,000 orders a second, and orders waited for seconds. Nobody had counted those bytes by kind.

## Method

`scripts/day_trial.py`, in `b225e6f0`, funds the whole day's sub-accounts, runs its first minutes with an upgrade, and ends it with no audit. It adds up the sizes of one lone node's new files each second, so a log file counts when it is made and not as it fills.
The machines were Zen 3 with 32 virtual cores and **no AVX-512**, and the builds `quick`. Each row is one run. 0.9.0 was not run beside them.

## Where the bytes were

| MB/s at one node | Before, in two runs | After |
|---|---|---|
| The log | 6.4, 6.1 | 3.7 |
| History's parts | 4.5, 4.7 | 2.6 |
| Checkpoints | 3.1, 2.6 | 2.3, as that run was longer and its state larger |
| History's index | 1.6, 0.9 | 1.4 |
| Zeros | 0.8, 1.5 | 0.5 |
| The log's indexes | 0.5, 0.5 | 0.4 |
| **The whole disk, with ten wallets** | **436, 422** | **279** |

We had suspected groups' copies, tiny rounds that are padded to blocks, and the wallets' journals. A group's node wrote as much as a lone one, and all wallets together under a tenth of the whole.
The cause was that each packer had been tuned on plain transfers, which shrink by two fifths. A link names its book, its payer and its payee by two keys each, and a trade repeats its terms, so wallets' transfers shrink to a third.

1. **History's own packer missed the repeats.** For heavy traffic it looks only at payees' and witnesses' keys. A link is so long that a round of some 55 transfers already counted as heavy.
2. **The log packed no round over 128 KiB,** which is about 250 such transfers, or 20 ms of the day.

So a slow disk made rounds larger, and larger rounds wrote more bytes for each transfer. We take that for the reason why the disk's spells were so much deeper here than in the main job.

## Options

One part of the day had 28.9 MB unpacked, and a checkpoint 145 MB. Speeds are those of `zstd -b` on a busy Intel machine, in blocks of 128 KiB.

| For that part | MB | MB/s |
|---|---|---|
| History's own packer | 15.8 | |
| Zstd at level -7, as for light traffic before | 10.0 | 676 |
| **Level -3** | 9.0 | 626 |
| Level -1; 1; 6 | 8.6; 8.6; 8.3 | 477; 331; 79 |

| Change | Gain by itself | Kept |
|---|---|---|
| History leaves a block to the library if over a quarter of its transfers are links | 37% of a part | Yes |
| Level -3, for the log too | A tenth more | Yes |
| The log packs such rounds up to 1 MiB | A segment of larger rounds packed 2.7 times. Nothing for rounds under 128 KiB | Yes |
| A checkpoint's piece is packed if that saves an eighth | 145 MB to 85, as each sub-account repeats its account's key | Yes |
| Teaching history's packer where a link's keys are | Not built. It leaves literals raw, so it could not match the library | |
| Packing every large round | Not built. At the peak it would take a quarter of the log's thread, by arithmetic | |

A look-up in a packed round decodes all of it, so the last round that was read is now kept for the next look-up. Without that, a wallet's 16,384 resends would each decode up to 2,000 transfers.
Packed pieces belong to storage format 5, so a staged program writes none into a folder of 0.9.0. A piece that is resumed is written again as it was stored, because another packing could grow over the next.

## The waits

| Build | Traffic | Cores withheld | p50, ms | p99 | p99.99 | The p99 of five seconds, away from the switch |
|---|---|---|---|---|---|---|
| Before | 90 s, and the switch came too late | 1.2 | 152 | 3,001 | 5,937 | 119 to 5,172 |
| Before, with checkpoints spread over 0.85 of their interval | 90 s | 0.0 | 99 | 4,424 | 6,992 | 123 to 2,803 |
| **Packed,** with [checkpoints that give way](a-disk-that-falls-behind.md) and an upgrade that waits for them | 140 s | 1.5 | 124 | 1,445 | 3,023 | 160 to 694 |

The last two also packed their state for the upgrade at a low priority, which was not kept. Spreading checkpoints did not end the spells. With fewer bytes no spell reached a second, and the p99 is the upgrade's, which was 2% of that run.

**Calm seconds may have become slower.** On the disk their median went from 55 ms to about 90, on another host, which withheld more. So we ran three in turn in memory, for 28 s with a sixth of the funding:

| Build | Cores withheld | p50 / p99 of each 2 s before the switch, ms | The nodes' cores |
|---|---|---|---|
| After, at a low priority | 0.4 | 50 to 83 / 112 to 181 | 17.8 |
| Before | 0.1 | 35 to 53 / 83 to 122 | 18.4 |
| After | 0.0 | 41 to 60 / 97 to 143 | 18.8 |

That is about 10 ms at the median and 20 at p99, and more after the switch. "After" also has the other speed work of that hour, so we cannot say that it is the packing's. By arithmetic that costs each node 3% of a core, on a machine with five idle.
We took it, as the spells cost seconds.

## What stands in the way

**Both of the day's limits are still missed here.**

- **The disk.** The best packing leaves 2.3 MB/s of transfers, which a node must write twice. With checkpoints, that is about 150 MB/s for 24 nodes. They write 1.8 times that, as they also write indexes and each round's own signatures, and the wallets their journals.
  [By our guess](a-disk-that-falls-behind.md) this disk takes about 230 MB/s of new blocks for good, so the day is still just over it. Staging adds 24 copies of the program, and each node then reads its log to check that one.
- **The processors.** With no disk at all, 26 of 32 cores are busy and the p99 is 100 to 150 ms, as a trade is two saves. That leaves little for a slow sync.
  In a profile of 16 members, running transfers took a fifth of the nodes' time, checking signatures a sixth, and history a fourteenth. No function of ours stood out.
- **[The upgrade](handing-over-the-state.md#on-the-clearing-day)** decides the p99.99, which is only the slowest 300 orders.

Next we would count history's index, which by reading has some ten postings for a sub-account's transfer. Then the driver should put each firm on a machine of its own, as real firms are.
