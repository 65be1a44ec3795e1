# Early builds of 0.11.0 beside 0.9.0

These builds bore the number 0.10.0. The release of that number is `b6a8f960`, which has none of their changes.

Each change of this release was timed by itself. This entry asks what they come to together. It has every run behind [their table](../earlier-figures.md#early-builds-of-0110-beside-090) and [the other loads](../../docs/performance.md#other-loads), and then [an earlier comparison](#an-earlier-comparison).

**Orders through a wallet gained most. The main job writes two fifths less and has a shorter tail, but its median is longer. The peak of three members has not moved.**

## Method

*Zen 3* is 32 virtual AMD EPYC cores with no AVX-512, and one disk. Each batch of runs had a new such machine. *Withheld* is the cores that its host kept from it during the traffic.
All builds are release builds, and ran under the newer one's driver, but for the baseline, which had its own. No audit found a violation. Waits are in ms.

One batch met a host that withheld 6 to 14 cores. Its runs are below too. After it, a run began only if 32 busy loops lost under two cores in a second, and two batches were cut short for that. That favours calm hosts, and we dropped no run that had begun.

## The main job

`scripts/trial.py PROGRAM --seconds 120` makes this load. These ran in this order, on one Zen 3 whose host withheld nothing. Nothing was refused.

| Build | p50 | p99 | p99.9 | The median second's p99 | The worst second's | CPU, µs | Bytes | MiB |
|---|---|---|---|---|---|---|---|---|
| `f69f0aa0` | 12.0 | 21.8 | 28.4 | 20.9 | 40 | 69.9 | 813 | 373 |
| 0.9.0 | 10.2 | 21.5 | 34.0 | 17.4 | 40 | 67.0 | 1,354 | 359 |
| The baseline | 40.2 | 68.4 | 87.3 | 64.4 | 101 | 60.8 | | 362 |
| 0.9.0 | 10.3 | 23.7 | 52.4 | 17.6 | 66 | 67.0 | 1,345 | 362 |
| The baseline | 40.2 | 67.3 | 85.2 | 64.5 | 96 | 59.3 | | 362 |
| `f69f0aa0` | 10.9 | 19.4 | 25.1 | 18.4 | 28 | 69.4 | 835 | 369 |
| The baseline | 40.1 | 65.3 | 76.2 | 63.7 | 89 | 58.6 | | 356 |
| `f69f0aa0` | 11.1 | 19.7 | 28.2 | 18.2 | 35 | 69.4 | 830 | 369 |
| 0.9.0 | 10.5 | 22.2 | 37.1 | 18.5 | 49 | 67.0 | 1,338 | 361 |
| `f69f0aa0`, logging its marks | 11.7 | 21.8 | 28.7 | | | | 819 | |

The last run was for a table of where the time goes, which our script then did not print, as its own deadline had passed. [Its repeat](../where-the-time-goes.md#an-early-build-of-0110-on-one-machine), on another Zen 3 that withheld 0.6 cores, had a p50 of 16.5 and **a p99 of 115**.

This disk had no spell in those 25 minutes, under either release: no second's mean write took over 0.5 ms. So the runs show what [the log with no zeros](a-disk-that-falls-behind.md) costs, and not what it was made for. A sync took 1.19 to 1.31 ms against 1.04 to 1.07, and a wait has three.

### With AVX-512

These ran in this order on 32 virtual cores of an Emerald Rapids, with one disk. Its host was busy, and work of ours at the lowest priority may have run beside them, so the bytes may include that work's. *The slowest writes* are the mean of the disk's worst second.

| Build | Withheld | The slowest writes | p50 | p99 | p99.9 | The median second's p99 | Refused | CPU, µs | Bytes | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `3142bc25` | 0.2 | 4.8 | 6.6 | 212 | 576 | 11.6 | 0 | 68.1 | 983 | 334 |
| 0.9.0 | 5.6 | 36 | 18.0 | 2,454 | 3,103 | 51.7 | 21,103 | 49.6 | 1,244 | 418 |
| 0.9.0 | 1.3 | 13 | 7.6 | 353 | 628 | 14.6 | 0 | 55.7 | 1,407 | 313 |
| `3142bc25` | 11.0 | 103 | 22.9 | 25,559 | 32,489 | 74.8 | 302,261 | 59.3 | 843 | 701 |
| `3142bc25` | 3.1 | 37 | 8.7 | 1,058 | 1,924 | 26.5 | 0 | 61.1 | 864 | 427 |
| 0.9.0 | 2.5 | 6.7 | 9.4 | 401 | 637 | 27.5 | 0 | 52.8 | 1,348 | 338 |

The fourth run fell behind from second 70, and ended with 124,070 transfers unsaved. Its audit was clean. The three worst p99s are of the three runs with the slowest writes and the most cores withheld, so these runs compare spells of the machine more than builds.
The first run's p99 comes from two stalls, near seconds 10 and 100. No bare loop of syncs ran beside it, so we have not shown that those were the machine's. Even its median second misses the goal of 8.

The runs at 100,000 a second and of the peak were given up, as the host stayed busy.

## Other traffic

All are of `3142bc25`, on one Zen 3. Cells are p50 / p99. The first five rows had 400,000 entries, lasted 5 s and took turns, and the host withheld 0.1 cores at most. 0.9.0 was not run, for lack of time.

| Traffic, as settings of `scripts/trial.py` | Runs |
|---|---|
| The main job's | 14.4 / 24.9, 15.2 / 24.5, 14.2 / 23.3 |
| `weights` of 45 for three members, and 1 for the rest | 14.1 / 23.4, 13.8 / 22.3, 13.9 / 23.9 |
| `chain_share=0.9`, `chain_depth=100` | 13.5 / 25.5, 13.2 / 27.7, 13.9 / 26.2 |
| `shapes=[[64,1,0.5],[1,64,0.5]]`, at 1,000/s | 9.4 / 17.3, 9.2 / 16.7, 8.8 / 16.5 |
| `self_custody_share=1.0` | 13.5 / 24.2, 16.7 / 34.2, 14.3 / 25.7 |
| `--workload three-sites --seconds 10` | 208 / 994, with 2,446 refusals and 5.1 cores withheld; then 123 / 147 and 118 / 136, with 0.3 |

## A slow member, and an overload

Eight members of `3142bc25` with 600,000 entries ran on that Zen 3, which withheld nothing. Seven were pinned to three cores each, and one to one. The median second of the first run, 46,000, is taken as what the slow one allows.

| Offered | Thousands saved a second | In each second | p50 / p99 | Refused | MiB |
|---|---|---|---|---|---|
| 90,000 for 8 s, and the drain | 45.4 | 41 52 44 44 48 46 47 42 47 51 38 42 43 46 48 | | 372,797 | 271 |
| 230,000 for 4 s, and the drain | 45.2 | 58 40 46 37 50 42 46 46 43 47 46 39 45 43 48 42 49 42 45 45 | | 250,185 | 279 |
| 46,000 for 8 s, 3 ms apart | 42.1 | 34 36 43 42 48 46 42 46 | 513 / 6,160 | 33,219 | 253 |
| | 41.7 | 41 36 42 42 40 46 44 42 | 460 / 5,403 | 27,765 | 257 |
| The same at three sites | 37.9 | 36 39 41 37 42 37 32 41 | 786 / 6,582 | 72,049 | 262 |
| | 39.4 | 37 34 44 41 41 41 41 36 | 731 / 6,611 | 36,528 | 260 |

The last four were offered all of the peak, so their waits are an overload's. [Earlier runs](a-slow-member.md#on-real-processes) were offered 91% of it.

## The peak of three members

Offered 400,000 a second for 6 s on a Zen 3, in the order new, old, old, new, new, old.

| | `3142bc25` | 0.9.0 |
|---|---|---|
| Thousands saved a second | 308.9, 320.1, 315.3 | 319.2, 318.4, 303.3 |
| Withheld | 0.5, 0.5, 0.9 | 0.3, 0.4, 0.4 |
| CPU for each transfer, µs | 29.8, 28.6, 28.9 | 29.8, 29.8, 29.9 |
| Bytes | 683, 687, 685 | 677, 679, 682 |
| MiB | 650, 637, 648 | 576, 577, 589 |

## Stops

All on a Zen 3, at 20,000 transfers a second. Restarts and upgrades had the three members of `workloads/restarts.toml`, and kills came every 10 s from second 4. A pause's run had sixteen members, and paused member 7 at second 4 and member 0 at 12.

| Load | Build | Withheld | Result | Refused |
|---|---|---|---|---|
| Kills, 2 million entries: each one's longest wait | `3142bc25` | 0 | 776, 895, 1,027, 529, 676 | 0 |
| | | 0 | 746, 871, 1,007, 668, 714 | 0 |
| | | 0 | 710, 1,036, 1,050, 673, 824 | 0 |
| Kills, 10 million | `b40b1925` | 0 | 2,059, 1,987, 652 | 0 |
| | `3142bc25` | 0 | 976, 997, 1,118; 977, 1,010, 1,132; 959, 1,036, 1,105 | 0 |
| An upgrade, 2 million: the longest wait | `b40b1925` | 0 | 368, and 248 | 0 |
| | `3142bc25` | 0.2 | 462, 455, 327 | 0 |
| Pauses: each backlog saved after | `3142bc25` | 0 | 576, 782; 607, 814; 607, 930 | 0 |
| | `b40b1925` | 13.7 | 5,944, 4,009 | 25,087 |
| | 0.9.0 | 12.3 | 1,958, 5,015 | 2,387 |

## Wallets

These are the files `workloads/wallet-*.toml`, on a Zen 3. The host withheld 0.2 cores at most, unless a row says otherwise.

| Lone orders, in this order | At 1,000/s: p50, p99, p99.99 | Bare p99 | CPU, µs | At 5,000/s | Bare p99 | CPU | MiB |
|---|---|---|---|---|---|---|---|
| `3142bc25` | 5.3, 8.5, 18 | 4.8 | 655 | 6.4, 12.8, 24 | 7.9 | 251 | 74 |
| 0.9.0 | 7.0, 14.5, 145 | 4.7 | 1,139 | 9.1, 74, 158 | 5.8 | 428 | 205 |
| 0.9.0 | 7.1, 46.8, 173 | 5.0 | 1,137 | 9.1, 75, 162 | 6.0 | 421 | 205 |
| `3142bc25` | 4.9, 7.1, 12 | 4.5 | 624 | 5.9, 9.3, 15 | 5.4 | 243 | 72 |
| `3142bc25` | 4.6, 6.6, 13 | 4.1 | 595 | 5.9, 9.3, 23 | 5.1 | 239 | 74 |
| 0.9.0 | 7.5, 30.1, 164 | 5.1 | 1,188 | 10.6, 81, 166 | 6.8 | 452 | 203 |

| Load | Build | Runs |
|---|---|---|
| A backlog from one account: a lone order's p99 | `3142bc25`; 0.9.0 | 88.6, 97.7, 97.0; 1,215 |
| The backlog's own time | | 2,580, 1,993, 2,422; 2,127 |
| From sub-accounts: p99 | | 89.5, 99.5, 79.1; 3,373 |
| The backlog's own time | | 4,215, 4,109, 3,858; 3,856 |
| The p99 of the 2 s after that phase, in which that backlog is still being paid | | **107**, 75, 74; 1,355 |
| A million sub-accounts: saved a second, evenly and then skewed | `3142bc25` | 46,000 and 45,050; 46,658 and 50,583; 48,583 and 50,217 |
| Their p99 in s, and the wallet's MiB | | 7.6 to 10.2; 639, 655, 657 |
| Orders unsaved at the end, for which about 50 balances were not audited | | 307,500, 287,400, 230,300 |
| Statements: p99 before, and meanwhile | `b40b1925` | 11.6 and 17.7; 13.0 and 14.9 |
| | `3142bc25` | 11.1 and 15.5 |
| | 0.9.0 | 978 and 353 with 9.2 cores withheld; 55.6 and 35.4; 43.7 and 28.1 |
| A late feed catches up in, s | `b40b1925` | 5.3; 9.9 with 5.6 cores withheld; 5.9 |

| A book's ids, with `b40b1925` | Saved of 80,000 a second | p99 | Three backlogs | Five starts | MiB |
|---|---|---|---|---|---|
| A million | 80,150 | 124 | 759, 720, 772 | 1,328, 1,345, 1,356, 1,313, 1,302 | 337 |
| | 80,083 | 114 | 783, 781, 706 | 110, 107, 139, 138, 157 | 334 |
| | 79,633 | 104 | 771, 712, 792 | 936, 915, 949, 885, 844 | 344 |
| 50 million, with 10.2 cores withheld | 16,400, and 379,355 were never saved | 14,410 | Unfinished | 4,617, 68, 124, 75, 84 | 526 |
| 50 million | 78,517 | 218 | 1,051, 874, 864 | 889, 858, 871, 858, 1,001 | 427 |
| | 79,933 | 115 | 786, 777, 823 | 205, 202, 207, 230, 211 | 418 |

A run's five starts agree with each other, but runs of one size differ tenfold. So something other than the book's size sets a start. Our guess is the journal's part since its cache was last written, and we have not shown that.

## An earlier comparison

These figures are of `a2d1c139`, before the work on [the peak](a-cheaper-peak.md), [the log](a-leaner-log.md), [starts](a-quick-start.md) and [trades](a-trades-steps.md).

### Its method

The machine was virtual, with 32 Zen 3 cores, **no AVX-512**, and one ext4 disk. Its host was busy at times, so each table gives the cores that it withheld.
"New" is a release build of `a2d1c139`, whose driver ran both. It is not the final code: it lacks `d8a0fe13`, which checks a busy member's clients on two cores, and `b94b979b`, which takes orders once a millisecond.

The two builds took turns for three laps, and each cell lists the laps in order. No audit found a violation. This repeats the comparison:

```sh
scripts/compare.py old=PROGRAM_OF_0_9_0 new=a2d1c139 --driver a2d1c139 --profile release \
    --loads main,peak,wallet-lone-orders --seconds 45
```

For lack of time, the main job ran for 45 s and not 120. Three sites and the wallet's other workloads were not run with these builds.

### The main job

| | 0.9.0 | New |
|---|---|---|
| Cores withheld | 1.2, 1.2, 0.0 | 1.1, 0.9, 0.0 |
| p50, ms | 22.0, 28.9, 11.4 | 41.2, 21.8, 12.4 |
| p99 | 273, 1,320, 78 | 2,281, 235, 317 |
| p99.9 | 323, 2,275, 100 | 3,998, 367, 699 |
| The median second's p99 | 63, 51, 19.5 | 83, 40, 19.5 |
| Refusals | 0, 26,777, 0 | 39,215, 0, 0 |
| CPU for each transfer, µs | 59.0, 58.0, 65.1 | 57.3, 61.5, 66.7 |
| Bytes written for each | 1,312, 1,293, 1,516 | 1,173, 1,351, 1,486 |

Only the third lap had a calm host. There the median seconds were the same, and **the new build's p99 was four times as long**. One run cannot say whether that is the build.
This kind of disk has [spells of slow syncs](a-smooth-background.md#the-spells-are-the-machines) with no product running, and one spell sets a run's p99. We kept no series by second with which to tell.

### The peak of three members

| | 0.9.0 | New |
|---|---|---|
| Cores withheld | 0.1, 0.4, 0.0 | 0.3, 0.4, 0.0 |
| Thousands saved a second | 305, 299, 349 | 286, 277, 330 |
| CPU for each transfer, µs | 29.2, 30.0, 27.7 | 30.9, 31.1, 28.5 |

The new build was slower in every lap, by 6, 7 and 5%. That is less than the laps differ from each other, but it held whichever build ran first. [Later pairs](a-cheaper-peak.md#the-loss-since-090) put it at about 3.5%, and in the build.
The [release profile](a-short-loop.md#the-release-build) changed as well as the code, so give `compare.py` both as revisions to tell those apart.

### Lone orders

This is `workloads/wallet-lone-orders.toml`. The host withheld nothing. Bare transfers are those of the same run.

| Orders a second | | 0.9.0 | New |
|---|---|---|---|
| 1,000 | p50, ms | 7.5, 6.5, 6.9 | 5.2, 4.9, 4.8 |
| | p99 | 16.9, 11.7, 20.2 | 7.8, 7.3, 7.2 |
| | p99.99 | 148, 116, 138 | 11, 14, 14 |
| | A bare transfer's p99 | 5.5, 4.6, 4.8 | 4.2, 3.6, 3.7 |
| | The wallets' CPU for each, µs | 1,148, 1,092, 1,130 | 538, 497, 482 |
| 5,000 | p50 | 8.7, 8.4, 8.8 | 6.7, 6.8, 6.7 |
| | p99 | 70, 57, 47 | 11.0, 11.2, 10.5 |
| | p99.99 | 161, 149, 134 | 22, 25, 20 |
| | A bare transfer's p99 | 5.4, 5.6, 5.8 | 5.0, 5.1, 4.7 |
| | CPU | 419, 415, 418 | 225, 230, 230 |
| Both | The wallet's memory, MiB | 205, 204, 203 | 76, 75, 76 |

The goal was a p99 within 5 ms of a bare transfer's. It is met at 1,000 a second, and missed by about 1 ms at 5,000. The CPU fell to 45 and 55%, where the goal was a third.

### Python, TypeScript and `pay --csv`

These paid 200 payees in one head of three members, with the new build, in turn. The libraries called one wallet service. The command signs for itself, from another account. Its time includes its start, and theirs does not.

| | Python | TypeScript | `pay --csv` |
|---|---|---|---|
| One order at a time, ms each | 5.1, 4.7, 4.4 | 5.1, 5.2, 5.1 | 73, 73, 71 for a file of one row |
| 50,000 orders, s | 3.8, 3.5, 3.7 | 2.8, 2.9, 3.0 | 2.1, 3.6, 4.7 |
| The caller's CPU for those, s | 1.4, 1.3, 1.4 | 0.9, 0.9, 0.9 | 3.4, 5.1, 6.1 |

There are two gaps, and neither is mended or profiled:

- **The libraries reach 14,000 and 17,000 orders a second,** from a service that takes 60,000 in batches. They send 1,000 at a time. Our guess is that the caller and the service wait for each other.
- **Each file took over a second longer than the last,** as the account had paid 50,000 more ids. So the command's cost seems to grow with the book.

### The clearing day

A run could take only 15 minutes, so we shortened a copy to 350 s of traffic and left out no fault. They came at 10, 110, 185, 200, 290, 315, 335 and 360 s, and the contest window was 44 blocks in place of 60. It took 729 s.

It ran once, with a quick build of `5d68378e`, and **the host withheld 13 to 22 of the 32 cores throughout the traffic**. So the head was overloaded from the first second, and its waits say nothing of the goal.
It saved 2,005 of 5,000 orders a second, and 980,022 were never saved. The departure took 151 s. The join, both changes of key and the upgrade were not done by the end.

The audit found no violation, with 4.7 million lines of statements. 0.9.0 was not run. [Later runs](the-clearing-day.md#the-day-with-0100) had a calm host.

### What we would do otherwise

Of 25 runs of the main job in three earlier comparisons, the host withheld a core or more in twelve. A withheld core hides any change that we made, so look at it before each long run, and start none on a busy host.

### Later single runs

These were on the same kind of machine, with no AVX-512.

**The peak's loss did not show again.** A release build of `7066a104` took turns with 0.9.0, and the fourth lap had a profiler. The two profiles were alike. The slower build of each lap was mostly the one whose host withheld more.

| | 0.9.0 | New |
|---|---|---|
| Thousands saved a second | 295, 321, 329, 319 | 311, 306, 332, 291 |
| Cores withheld | 1.3, 0.2, 0.1, 0.1 | 0.2, 0.4, 0.0, 0.3 |

**A book of 50 million ids** ran once, with a quick build of `6e2fb301`. This was `workloads/wallet-old.toml` at 30,000 orders a second, and its audit was clean. It kept that rate with a p99 of 45 ms, at 66 µs an order and in 392 MiB.
Its three backlogs took 768 to 831 ms, and five starts took 156 to 165 ms. A book of a million was not run beside it, so the goal's ratio is not shown.

**3,000 nodes did not fit this machine.** Twice the set-up of `workloads/mass-exit/stays.toml` failed, with 25 cores in the kernel. Our first guess was a starved ledger, but a higher priority for it changed nothing.
A profile showed half of all time in `connect`. About 7,000 connections to the ledger were open and as many in `TIME_WAIT`, which seems to fill the ports that Linux tries first. 0.9.0 had like counts in a mass close, and got through its set-up.
With more ports it ran, but the nodes used 30 cores and the driver ran out of open files. That run's audit had 1,375 violations, and the few that we kept were of rules 4 and 5. We take them for the overload's, and have not shown that. With three members in each head, the audit was clean.
