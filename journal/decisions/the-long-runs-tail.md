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
