# The long run's tail

## The problem

Over 120 s, the main job's p99 should be at most twice that of [a bare program](../where-the-time-goes.md#0110-beside-the-bare-program-on-one-machine) on the same machine. Release 0.10.0 had 79 to 526 ms in runs of 60 s.
Were its spells of slow syncs the product's, or the disk's?

## Whose spells they are

These ran in this order on 32 virtual Zen 3 cores with **no AVX-512**, and one disk with ext4 and no journal. Both builds are release builds, under the newer one's driver, with `workloads/busy-head.toml`. No audit found a violation.
0.11.0 is `47b309e2`, and 0.10.0 is `b6a8f960`. Waits are in ms. A *spell* is a stretch in which the disk's mean write took over 0.7 ms, where 0.2 is usual. We looked every 5 s.

| Program | Cores withheld | p50 | p99 | p99.9 | The median second's p99 | Bytes a transfer | MB/s | Spells, in seconds of the run |
|---|---|---|---|---|---|---|---|---|
| 0.11.0 | 0.1 | 11.9 | **21.2** | 26.6 | 19.0 | 814 | 253 | None |
| 0.10.0 | 0.0 | 11.3 | **116** | 207 | 18.9 | 1,296 | 402 | 30 to 40, 65 to 75, 105 to 110 |
| Bare, beside 150 MB/s to new blocks | 0.0 | 5.0 | **8.5** | 11.1 | | | 360 | None |
| 0.11.0 | 0.1 | 13.6 | **48.6** | 149 | 22.2 | 793 | 246 | 55 to 75 |
| 0.10.0 | 0.1 | 13.0 | **158** | 295 | 25.1 | 1,264 | 392 | 20 to 30, 55 to 60, 90 to 100, from 125 |
| Bare | 0.0 | 4.9 | **7.9** | 10.5 | | | 217 | None |
| 0.11.0, logging its marks | 0.2 | 13.3 | **24.6** | 35.0 | 21.6 | 799 | 239 | None |
| 0.10.0, with 34,235 refusals | 5.0 | 42.0 | **3,647** | 7,275 | 72.2 | 1,135 | 350 | 20 to 50, 80 to 85, from 95 |
| Bare, beside 250 MB/s to new blocks | 1.9 | 7.2 | **107** | 163 | | | 425 | 0 to 15, 25 to 30, 50 to 60, 90 to 95 |

The host was busy from second 95 of the last run of 0.10.0 until second 20 of the next run, so those two p99s are too high. The bare program's three later spells came while next to nothing was withheld.

**The spells are the disk's, and the product's writes set them off.** They come about every 35 s, and no product need run. The bare program has none while 150 MB/s go to new blocks, though it then writes 360 in all.
It has them at 250, which is about what a young head of 0.11.0 writes, as its log is new too. So 0.11.0 is at this disk's edge, and 0.10.0 is well past it.

**With no spell the aim is still missed,** by a quarter to a half: 21 and 25 ms against 17.

## Zeros come back

[Dropping the zeros](a-disk-that-falls-behind.md#each-change-by-itself) saved bytes and made each sync record its new blocks. Spells follow new blocks, and zeros add none, so we timed that change again.
One `quick` build with a switch ran in this order on another such machine. The next section's trials took equal turns within every run. No audit found a violation.

| New log files | Cores withheld | p50 | p99 | p99.9 | The median second's p99 | A sync | Bytes | Spells |
|---|---|---|---|---|---|---|---|---|
| Reserved | 0.0 | 14.2 | 57.2 | 157 | 23.7 | 1.57 | 787 | 25 to 35 |
| **Zeros** | 0.0 | 12.7 | 33.0 | 78.5 | 21.0 | 1.19 | 994 | None |
| Reserved | 0.0 | 13.3 | 41.9 | 88.3 | 20.8 | 1.59 | 796 | 30 to 50 |
| **Zeros** | 0.0 | 11.8 | 22.0 | 66.8 | 20.2 | 1.10 | 1,002 | None |
| Reserved | 1.8 | 16.9 | 178 | 252 | 29.1 | 1.94 | 767 | 45 to 55, 120 to 125 |
| **Zeros**, with 40,207 refusals | 0.9 | 15.3 | **1,272** | 2,904 | 25.1 | 1.79 | 973 | 25 to 30, 80 to 100, from 125 |

**The median was a tenth shorter in all three pairs, so the zeros are back,** and a special case is gone. They cost 200 bytes a transfer over such a run, all in its first 85 s. A disk that counts bytes will feel that.
Their gain to the p99 is not shown. It was lower in two pairs, but by spells that chance may have placed, and those also lengthened the other side's median.
The worst run had zeros. Its deep spell came as they were ending, while the host withheld about four cores, and we cannot rule out that they deepened it.

## What gained nothing

Switches took turns of 3 s within runs of the main job, and we left out the seconds that two turns shared. Cells are the median second's p50 and p99, as shares of those with no switch.

| Idea | Three runs on an unsteady host | The six runs above, against the neighbouring turn |
|---|---|---|
| The thread that votes checks at most 12 transfers at once | 0.92; 0.90 | 1.02; 1.02. At 32,000/s, in one short run: 1.10; 1.16 |
| At most 6 | | 1.01; 1.01 |
| It leaves fewer than 12 to a helper that is at work | 0.96; 0.94 | |
| Votes by elevens, so that the last batch is small | 1.00; 1.02 | |
| It pauses between two looks, for its core's other thread | 0.95; 1.04 | |
| It stays awake through steps of up to 12 ms, and not 4 | 0.95; 1.02 | |
| That, and at most 12 at once | 0.93; 0.90, with elevens too | 0.94; 0.95 |

The first column's best single idea did not repeat, so that column is mostly noise. The last row is a lead: its p99 was lower in 37 of 56 pairs of turns.
It is not kept, as much of its gain came on a busy host, staying awake was not shown to gain alone, and it would spend a core on every head whose steps take 4 to 12 ms.

## What stands in the way

1. **The step, on a processor without AVX-512.** With zeros and no spell, the median second's p99 is 20 to 21 ms in a `quick` build, against an aim of 17. A p99 is six or seven steps of 3 ms, where the bare program's whole typical wait is 5 ms.
   Signatures are [three fifths of a step's work](a-cheaper-step.md#what-stands-in-the-way), and none of the ways to share them out has gained. A wait also has three syncs to the bare program's two, as [an answer waits until the holds are on disk](what-leaves-before-a-sync.md).
2. **New blocks.** This disk takes 150 MB/s of them calmly, and not 250. Six of nine runs without zeros had a spell. History, its index and checkpoints are about 130 MB/s, so only a log of a few segments would get below the edge.
   A replay and a peer's catch-up would then depend on history. That was not built, and checkpoints come as often as before.

No machine with AVX-512 was to be had.
