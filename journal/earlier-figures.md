# Earlier figures

These are the figures that 0.6.0 to 0.9.0 published, and those of earlier builds of 0.8.0 and 0.11.0. [Performance](../docs/performance.md) has today's, and the method.
Rows have 16 lone members, uneven traffic, 2 million entries and 20,000 transfers/s, unless they say otherwise. Waits are in ms, and each cell lists every run.
*The floor* is a bare program, not in this repository, with the same messages and syncs and no signatures or state.

## Early builds of 0.11.0 beside 0.9.0

These are release builds on 32 virtual cores and one disk, and took turns under the newer one's driver. A star marks a run in which the host withheld a core or more.
0.9.0 is `5eaf2407`. The other is `3142bc25`, or `f69f0aa0` for the main job without AVX-512 and the sixteen machines, or mostly `b40b1925` in the row marked †. [Their own entry](decisions/timings-of-0-10.md) has each load and each run.

| Load | Measure | AVX-512 | Early 0.11.0 | 0.9.0 | The goal then |
|---|---|---|---|---|---|
| **The main job,** for 120 s | p50 | No | 12.0, 10.9, 11.1 | 10.2, 10.3, 10.5 | |
| | p99 | No | 21.8, 19.4, 19.7 | 21.5, 23.7, 22.2 | |
| | p99.9 | No | 28, 25, 28 | 34, 52, 37 | |
| | The median second's p99 | No | 20.9, 18.4, 18.2 | 17.4, 17.6, 18.5 | 0.6 times: **missed** |
| | Bytes written for each transfer | No | 813, 835, 830 | 1,354, 1,345, 1,338 | 900: met |
| | CPU for each at each member, µs | No | 70, 69, 69 | 67, 67, 67 | |
| | The most memory of a member, MiB | No | 373, 369, 369 | 359, 362, 361 | 512: met |
| | p50 | Yes | 6.6, 23\*, 8.7\* | 18\*, 7.6\*, 9.4\* | |
| | p99 | Yes | 212, 25,559\*, 1,058\* | 2,454\*, 353\*, 401\* | 8: **missed** |
| | p99.9 | Yes | 576, 32,489\*, 1,924\* | 3,103\*, 628\*, 637\* | 15: **missed** |
| | The median second's p99 | Yes | 11.6, 75\*, 27\* | 52\*, 15\*, 28\* | |
| | Refusals | Yes | 0, 302,261\*, 0\* | 21,103\*, 0\*, 0\* | |
| | Bytes written for each transfer | Yes | 983, 843\*, 864\* | 1,244\*, 1,407\*, 1,348\* | 900: **missed** once |
| | The most memory of a member, MiB | Yes | 334, 701\*, 427\* | 418\*, 313\*, 338\* | 512: **missed** once |
| 8 members, of which a slow one allows 46,000/s, offered twice and five times as much, and the drain, once each | Share saved: in the mean; in the worst second | No | 99%, 98%; 83%, 80% | | 90% throughout: **missed** in 5 of 35 s |
| Three members of 8 cores, overloaded | Thousands saved a second | No | 309, 320, 315 | 319, 318, 303 | 1.35 times: **missed** |
| [Sixteen machines](decisions/sixteen-machines.md) of 8 cores, overloaded | Thousands saved a second | Yes | 220\*, 93\*, 168\* | 116\*, 99\*, 120\* | 0.8 of a bare program's best, 272: **missed** twice |
| Those, offered 135,000/s | p99, s | Yes | 6.4\*, 21\*, 20\* | | 0.5: **missed** |
| One of 3 members is killed, five times in a run | The longest wait | No | 1,027, 1,007, 1,050 | | 700: **missed** |
| The same with 10 million entries, three times | | No | 1,118, 1,132, 1,105 | | 1,500: met |
| **Through a wallet:** lone orders at 1,000/s | p99; a bare transfer's | No | 8.5, 7.1, 6.6; 4.8, 4.5, 4.1 | 15, 47, 30; 4.7, 5.0, 5.1 | At most 5 more: met |
| | The wallets' CPU for each, µs | No | 655, 624, 595 | 1,139, 1,137, 1,188 | A third: **missed** |
| At 5,000/s | p99; a bare transfer's | No | 12.8, 9.3, 9.3; 7.9, 5.4, 5.1 | 74, 75, 81; 5.8, 6.0, 6.8 | At most 5 more: met |
| | CPU | No | 251, 243, 239 | 428, 421, 452 | A third: **missed** |
| A lone order behind 120,000: from its account; from sub-accounts | p99 | No | 89, 98, 97; 90, 99.5, 79 | 1,215; 3,373 | 100: met, narrowly |
| Orders while customers read statements† | p99: before; meanwhile | No | 11.6, 13.0, 11.1; 17.7, 14.9, 15.5 | 978\*, 56, 44; 353\*, 35, 28 | Twice as long: met |

The first build that ran the main job, [the baseline](baseline.md), took turns with those two. Its p50 was 40.2, 40.2 and 40.1, and its p99 68, 67 and 65.
0.9.0's stages took these mean ms: `gather` 1.23 to 1.27, `votes` 0.23, `sync` 1.04 to 1.07, `run` 0.54 to 0.57, `sign` 0.61 to 0.62, and `step` 2.62 to 2.70.

## Release 0.8.0

These are of release builds, on 32 virtual Zen 3 cores **without AVX-512** and one disk. Releases took turns, each under its own driver, and no run broke the audit. A star marks a run in which the host withheld a core or more.

The main job ran for 30 s, so that it includes checkpoints.

| Measure | 0.8.0 | 0.7.0 | Goal |
|---|---|---|---|
| p50 | 13.2, 14.1, 14.1 | 30.8, 23.2, 29.7 | |
| p99 | 30.3, 35.9, 34.8 | 61.7, 39.5, 55.6 | 10: **missed** |
| p99.9 | 41, 53, 47 | 83, 53, 69 | Twice the p99 |
| CPU for each transfer at each member, µs | 69, 68, 69 | 69, 67, 66 | At most a tenth more |
| Bytes written for each transfer | 1,495, 1,459, 1,465 | 1,401, 1,449, 1,407 | 900: **missed** |
| The most memory of a member, MiB | 337, 335, 342 | 305, 305, 305 | 512 |

The second pair is the fairest, as 0.7.0 lacked half a core in the others.

**Longer runs were much worse.** One of 120 s had a p50 of 28, a p99 of 246 and a p99.9 of 383, and took 386 MiB. The host withheld 1.9 cores in it.
In one of 76 s the shared disk slowed down, and some seconds had a p99 of 100 to 200.

The p99 is about three times that of a bare program with the same steps, so the goal of 1.25 times is **missed**. [The journal](#beside-the-prototype) has those runs.

### The peak

Three members of 8 cores were offered 400,000 a second for 6 s, and refused what they could not take. Two machines made three runs each, and the first was then offered 90% of each peak.

| Measure | 0.8.0 | Goal |
|---|---|---|
| Thousands saved a second | 295, 311, 334; 332, 316, 314 | 1.35 times 0.7.0: **missed**. Run in turn, it was [1.2 times](decisions/twice-the-peak.md) |
| CPU for each transfer at each member, µs | 30.3, 29.4, 27.9; 27.9, 29.2, 29.3 | |
| Bytes written for each transfer | 680, 682, 687; 679, 681, 679 | 500: **missed** |
| The most memory, with entries that grow, MiB | 574, 579, 596; 586, 571, 570 | 512: **missed** |
| At 90%: p99 | 243, 205, **499** | 250: **missed** once |
| At 90%: refusals | 0, 0, **50,809** | None: **missed** once |

**No run on separate machines was made for 0.8.0.** There, 16 members of **0.6.0** with 8 cores each saved [252,000, 231,000 and 254,000 a second](#separate-machines).

### Other traffic

The first four rows had 200,000 entries and lasted 5 s. Those marked † are of an earlier build of 0.8.0, with 20,000 or 50,000 entries, for 3 to 5 s.
Nothing was refused in these runs, but a pause can cause refusals: up to 1,651 have been seen.

| Traffic | 0.8.0 | 0.7.0 | Goal |
|---|---|---|---|
| One member has 90%: p50 / p99 | 22 / 45, 20 / 44, 19 / 38 | 30 / 52, 26 / 45, 25 / 44 | |
| 64 inputs or outputs, 1,000/s | 11 / 24, 12 / 29, 10 / 20 | 15 / 24, 14 / 27, 13 / 20 | |
| Long chains, each transfer spending the last | 14 / 44, 14 / 31, 12 / 28 | 28 / 53\*, 22 / 41, 21 / 38 | |
| Every owner holds its own key: **p99 has got worse** | 14 / 48, 13 / 53, 13 / 56 | 26 / 49, 25 / 46, 22 / 41 | |
| 4 members at 30,000/s: 2 million entries for 25 s; 20 million for 50 s, in 1,887 MiB | 7.7 / 17.7; 8.8 / 26.1 | | 1.5 times the p99: just met, in **one run only** |
| A lone transfer: p50† | 10.4, 9.9, 11.3 | 11.8, 10.3, 11.8 | 5.5: **missed** |
| 5 members: p99† | 12.7, 11.9, 12.7 | 18.0, 18.4, 17.5 | 6: **missed** |
| Three sites: p99† | 151, 147, 164\* | 160, 157, 183 | 105: **missed** |
| A member pauses for 2 s: backlog saved after† | 918, 1,090, 1,046 | 1,135, 1,017, 1,074 | 200: **missed** |

Not timed on a quiet machine: AVX-512, the wait of 16 members at higher rates, and `busy-head.toml` itself, which the run of 120 s shortens by 8 s of ramp.

### Interfaces

Eight callers each made 100 calls of a kind, one after another, to one of 16 members with 256 entries. Cells show p50 / p99, from the call's start.

| Call | On an idle head | Beside 20,000/s of even traffic |
|---|---|---|
| Submit on a WebSocket | 7.9 / 13, 7.2 / 15, 6.6 / 14 | 10.4 / 17, 10.2 / 20, 9.0 / 15 |
| Submit over HTTP | 7.4 / 10, 7.1 / 10, 6.9 / 10 | 10.2 / 16, 9.8 / 15, 9.2 / 13 |
| A balance | 1.3 / 3.5, 1.1 / 2.7, 1.0 / 2.3 | 7.0 / 13, 6.8 / 14, 5.9 / 9.1 |
| 100 entries | 1.5 / 6.7, 1.3 / 4.5, 1.3 / 4.7 | 6.9 / 11, 7.1 / 11, 6.2 / 11 |
| Look up a saved transfer | 0.6 / 2.6, 0.5 / 2.4, 0.5 / 2.0 | 1.4 / 4.4, 1.4 / 3.3, 1.3 / 4.2 |
| Look up an unknown one | 1.5 / 5.3, 1.5 / 33, 1.3 / 3.4 | 7.4 / 11, 7.7 / 15, 7.1 / 14 |
| A receipt | 1.1 / 2.6, 1.0 / 2.6, 1.1 / 2.8 | 4.3 / **108**, 4.5 / **107**, 4.6 / **106** |

### Beside the roofline

[The roofline](decisions/roofline.md) is what the hardware would allow, by arithmetic on the costs of the parts. It assumes AVX-512, without which a signature's check takes about 12 µs more.

| Measure | The roofline | Measured above |
|---|---|---|
| The main job: p50 | 4.7 | 13 to 14 |
| CPU for each transfer, µs | 22 to 27, before history, checkpoints and clients | 68 to 69 |
| Bytes written for each transfer | 1,085, or 1,640 while the log's new files are zeroed | About 1,470 |
| Thousands saved a second with 8 cores | [360](decisions/twice-the-peak.md#the-roofline) without AVX-512, if they only checked signatures | 295 to 334, taking about 9 cores |

### Where its time went

A transfer waits for its member's next beat, and then for three steps: its round is signed in the first, held in the second, and saved in the third. So the median wait is about four steps.
Each node times the stages of a step. Its status has the totals, and `headwater bench` prints the means. These are from the main job's three runs of 30 s.

| Stage | What a member waits for | Mean, ms |
|---|---|---|
| `gather` | From its own seal, until the slowest peer's beat has come | 1.54, 1.70, 1.63 |
| `votes` | The check of the last few beats' signatures | 0.27, 0.27, 0.27 |
| `sync` | The log's write of the round's inputs, a certificate and the holds | 1.43, 1.57, 1.56 |
| `run` | Beside that write, the last checks of transfers, and executing | 0.76, 0.79, 0.78 |
| `sign` | From there until its next beat, which is mostly the rest of the write | 0.82, 0.93, 0.94 |
| `step` | All of those | 3.39, 3.68, 3.62 |
| `hold`, `save` | The next two steps, each | 3.4, 3.7, 3.6 |

The shared disk costs most, as its slowest write also sets `gather`. A bare program's sync takes 0.8 ms at the median, and its step 2.2. [The journal](decisions/what-a-step-waits-for.md) says what each part costs.
At the peak, the limit is [the members' processors](decisions/twice-the-peak.md).

## What the fixes of 0.9.0 cost

The two releases ran in turn, three times each, on a shared host with 32 cores and the `quick` profile. The main job had 30 s at its full rate, and the wallet ran `workloads/wallet.toml`. No audit found a violation, and nothing was refused.

| | 0.8.0 | 0.9.0 |
|---|---|---|
| Main job, median in ms | 13.0, 12.0, 12.2 | 13.7, 12.8, 13.3 |
| Main job, p99 in ms | 27, 24, 30 | 32, 27, 32 |
| Main job, CPU for each transfer in µs | 69, 69, 69 | 68, 69, 69 |
| Wallet at 5,000 orders/s, p99 in ms | 25, 38, 28 | 64, 41, 18 |
| Wallet at 60,000 orders/s from one account, p99 in ms | 177, 253, 179 | 241, 294, 290 |
| Wallet with 100,000 sub-accounts, orders saved a second | 46,400, 45,900, 48,500 | 41,100, 36,100, 42,300 |
| The same, p99 in s | 2.1, 2.4, 1.9 | 3.3, 4.4, 3.0 |
| Wallet's peak memory in MiB | 722, 730, 744 | 974, 984, 969 |
| A group's leader is killed three times: the longest wait in ms | 32, 33, 31 | 35, 30, 33 |

The last row is from `scripts/failover.py BINARY --members 3 --entries 20000 --rate 1000 kill kill kill`. The main job ran on `3457744b`, and the other rows on `b01517d2`, which lacks the later fixes. [Earlier builds](decisions/what-the-fixes-cost.md) had worse runs on a busy host.

## An earlier build of 0.8.0

These are from 32 virtual AMD EPYC cores (Zen 3) **without AVX-512**, with one disk. Each release ran under its own driver. The main job lasted 7 s, and the peak
(`scripts/peak-trial`) ran on another such machine. The other rows had 20,000 or 50,000 entries and lasted 3 to 5 s. A star marks a run in which the host withheld a core or more.

| Measure | 0.8.0 | 0.7.0 | The prototype | Goal |
|---|---|---|---|---|
| The main job: p50 | 18.5, 20.3, 15.6 | 25.7, 26.9, 27.2 | 8.0, 8.6 | |
| p99 | 39.0, 44.1, 34.9 | 44.9, 49.9, 44.5 | 12.4, 15.0 | 10, or 1.25 times the prototype: **missed** |
| p99.9 | 50, 55, 46 | 57, 67, 55 | 15, 19 | |
| CPU for each transfer at each member, µs | 71, 70, 71 | 69, 68, 70 | 62, 62 | At most a tenth more |
| A lone transfer: p50 | 10.4, 9.9, 11.3 | 11.8, 10.3, 11.8 | | 5.5: **missed** |
| 5 members: p99 | 12.7, 11.9, 12.7 | 18.0, 18.4, 17.5 | | 6: **missed** |
| A member pauses for 2 s (`--pause`): backlog saved after | 918, 1,090, 1,046 | 1,135, 1,017, 1,074 | | 200: **missed** |
| Refusals in that | 0, 0, 0 | 0, 0, 0 | | None |
| Three sites: p99 | 151, 147, 164\* | 160, 157, 183 | | 105: **missed** |
| 3 members of 8 cores at their peak: thousands saved a second | 280\*, 334, 330 | 207\*, 278, 272 | | 500: **missed** |
| CPU in that, µs | 30.4\*, 27.9, 27.9 | 38.4\*, 33.8, 35.2 | | |
| Bytes written for each transfer in that | 686, 682, 678 | 825, 814, 814 | | |
| The most memory in that, MiB | 576, 589, 594 | 544, 581, 591 | | 512: **missed** |

The host withheld 0.6 cores in the main job's first two runs of 0.8.0, and the prototype's third run was cut off. In the same laps [the baseline](baseline.md) had p99s of 77.9, 73.1\* and 74.8, in runs of 4 s.
Earlier builds of 0.8.0 refused up to 1,651 transfers in a pause, and nothing has been changed for that.

**Longer runs are worse.** In one of 76 s the shared disk slowed down, and some seconds had a p99 of 100 to 200 ms. The whole of `busy-head.toml` was not timed, and neither was a quiet machine with AVX-512.
[Groups](../docs/operate/groups.md#figures) have figures of their own.

| Stage | What a member waits for | Mean, ms |
|---|---|---|
| `gather` | From its own seal, until the slowest peer's beat has come | 2.05, 2.35, 1.71 |
| `votes` | The check of the last few beats' signatures | 0.28, 0.29, 0.27 |
| `sync` | The log's write of the round's inputs, a certificate and the holds | 2.32, 2.35, 1.89 |
| `run` | Beside that write, the last checks of transfers, and executing | 1.03, 1.10, 0.85 |
| `sign` | From there until its next beat, which is mostly the rest of the write | 1.45, 1.42, 1.18 |
| `step` | All of those | 4.81, 5.16, 4.02 |
| `hold`, `save` | The next two steps, each | 4.8, 5.2, 4.0 |

## What 0.7.0 costs

Its fixes together, with `scripts/trial.py --seconds 10` and the `quick` build on 32 AMD EPYC cores without AVX-512. The two releases ran in turn, and nothing was refused. Waits are in ms.
`saved` now waits for one more sync, and at a group's follower for its own disk too. The groups' rows are of an earlier build of 0.7.0.

| | 0.7.0 | 0.6.0 |
|---|---|---|
| The main job: p50 | 21.1, 22.9, 22.9 | 22.0, 17.7, 18.3 |
| p99 | 36.4, 39.9, 40.1 | 43.2, 32.9, 33.4 |
| CPU for each transfer at each member, µs | 67, 67, 67 | 68, 66, 66 |
| The most memory of a member, MiB | 295, 293, 291 | 293, 286, 292 |
| 16 groups, with `--workload failover --rate 5000`: p50 | 38.0, 38.2, 39.7 | 30.8, 27.9, 29.1 |
| p99 | 72, 295, 84 | 139, 131, 131 |
| CPU, µs | 267, 251, 260 | 236, 233, 226 |

**The figures of the next two sections are of 0.6.0.** The wallet service has [figures of its own](../docs/build/wallet.md#speed).

## One machine

32 virtual AMD EPYC cores **without AVX-512**, one disk, and runs of 7 to 10 s.

| Measure | 0.6.0 | 0.5.0 | The floor | Goal |
|---|---|---|---|---|
| p50 | 33, 20, 21 | 44, 22, 25 | 5.7, 4.9, 5.0 | |
| p99 | 57, 40, 38 | 136, 41, 52 | 10.2, 8.7, 7.4 | 10: **missed** |
| CPU for each transfer at each member, µs | 63, 67, 67 | 64, 66, 68 | | 0.65 times: **missed** |
| The most memory of a member, MiB | 299, 293, 291 | 299, 301, 291 | | 512 |
| 3 members of 8 cores, offered 520,000/s: thousands saved a second | 272, 273, 278, 267† | 168, 184, 183 | | 1.5 times: **missed** |
| The most memory in that, MiB | 635, 637, 643, 648† | 516, 545, 506 | | 512: **missed** |

† Measured alone. All other figures predate [checkpoints giving way](decisions/checkpoints-give-way.md).

The host withheld 2 and 4 cores in the first pair of runs at 20,000/s. The others show no clear gain.

![Median and p99 wait against rate](latency-0.6.0.png)

The plot has one run of 6 s for each point, and the last is overloaded. [These](latency-0.6.0.csv) are its points, and `scripts/speed-table latency` draws such a plot.

| Traffic | p50 / p99 |
|---|---|
| A lone transfer | 8.6 / 15.7, 8.7 / 15.7, 9.7 / 18.5 |
| 5 members | 8.4 / 14.0, 8.9 / 15.8, 10.1 / 17.5 |
| One member has 90% | 27 / 49, 22 / 42, 24 / 44 |
| 64 inputs or outputs, 1,000/s | 13 / 23, 12 / 20, 13 / 20 |
| Long chains | 17 / 34, 17 / 32 |
| 8 more callers on WebSockets; on HTTP | 14 / 23, 13 / 20; 16 / 25, 13 / 18 |
| One payment from Python or TypeScript, 3 idle members | 8.6 to 9.6 at the median |
| Three sites | 121 / 142: **misses** 105, [for lack of processors](decisions/round-pacing.md). With 5 members, 101 / 107 |
| 4 members at 30,000/s: 2 million entries; 20 million | 12 / 23; 20 / 58 at 1.9 GiB: **misses** 1.5 times |

| With 400,000 entries | p99, as a multiple of calm. The goal is 1.25 |
|---|---|
| History is read without pause | 0.90, 1.00, 0.93 |
| History is filled in, in smaller offers than now | **1.50**, 1.05, 1.18 |
| A token floods junk | 1.08, 1.08, **3.0** |

## Separate machines

Each member and its clients had 8 virtual AMD EPYC cores with AVX-512. The network is tunnels that use those cores, with round trips of 2 ms or more.
Hosts differ by up to twice, and vary from minute to minute.

| Measure | 0.6.0 | 0.5.0 | The floor | Goal |
|---|---|---|---|---|
| p99 over 15 s | 63, 67, 49 | 59, 53, 42 | 48, 46, 36 | 1.25 times the floor: **missed** |
| The same with 4 cores | 54, 59, 71 | 70, 56, 66 | 41, 49, 43 | The same: **missed** |
| CPU for each transfer at each member, with 8 cores, µs | 64, 63, 63 | 78, 79, 84 | | 0.65 times: **missed** |
| Thousands saved a second for 60 s, offered 330 (0.5.0: 200) | 252, 231, 254 | 154, 161, 165 | | 400: **missed** |
| The busiest upload in that, bytes a transfer | 425, 455, 446 | 1,338, 1,353, 1,349 | | 500 |
| The most memory in that, MiB; the entries grow | 1,072, 976, 996 | 679, 708, 706 | | 512: **missed** |
| Offered 90% of the peak for 60 s: p99; refused | 955, 1,198; 1.4%, 2.4% | | | 500; none: **missed** during [each checkpoint](decisions/checkpoints-give-way.md) |
| Offered twice the peak for 60 s: share of it saved\* | 91%, 96%, 89.8% | | | 90% |
| Five times, for 20 s\* | 94%, 97%, 100% | | | 90% |
| MiB every 10 s at twice the peak, with constant entries\* | 714, 601, 582, 542, 556, 509 | | | Flat |
| A member pauses for 2 s: backlog saved after | 207, 262, **329**; none refused | | | 300 |
| The same for the busiest member | **317**, 228, 295; none refused | | | 300 |

\* Stopped with no audit, and counted from the tenth second. The shares are of a run offered 330,000/s on the same machines, with two inputs and two outputs in each transfer.

## Beside the prototype

An earlier build of 0.8.0 ran for 7 s beside *the prototype*: a bare program, not in this repository, with the same steps, signatures, encryption and state, and no client API, indexes or recovery.
Its p99s were 39.0, 44.1 and 34.9, and the prototype's 12.4 and 15.0, so the goal of 1.25 times is **missed**. In those laps 0.7.0 had 44.9, 49.9 and 44.5, and [the baseline](baseline.md) 77.9, 73.1 and 74.8 over 4 s.
