# Sixteen machines, with 0.10.0

## The question

Sixteen members with a machine of 8 cores each should save 0.8 of what a bare program saves there, with a p99 of 500 ms at 80% of that. [The last run](../where-the-time-goes.md#the-peak-again-with-rounds-spaced-by-the-slowest-member) saved 174,000 a second, before most of this release's speed work.

One machine of 32 cores cannot say what that work has changed. It gives each member two cores, and sixteen members fill it at 45,000 to 100,000 a second. It also has no unequal hosts, and it was the slowest host that set the pace.

So: **what do this release, 0.9.0 and the bare program save on the same sixteen machines, what is the wait at 80% of that, and what does the slowest host spend its time on?**
The smallest set that answers this is sixteen machines of 8 cores, and one more for the ledger and the bare program's clients. The main job runs there too, as no other run gives each member its own disk.

## Method

The machines were virtual Zen 4 **with AVX-512**, 2 ms or more apart through tunnels that run on their own cores. **Their hosts withheld up to 5.6 of the 8 cores,** which is far more than in earlier runs, and it changed from minute to minute. We swapped no machine for a better one.
The builds were release builds of `f69f0aa0` and of 0.9.0, under the same driver, with the workload and options of `scripts/hosts-trial`. All ran within half an hour, in the order of the tables. No audit found a violation.

*The worst host* is the one whose used and withheld time together were highest, over its worst 10 s.

## The peak

The three programs took turns, for 20 s each. Cells are thousands saved a second, and then the cores that the worst host gave and withheld.

| Offered | The bare program | 0.9.0 | 0.10.0 | Members' CPU for a transfer, 0.9.0; 0.10.0 |
|---|---|---|---|---|
| 240,000 | 213; 1.2, 3.3 | 116; 2.8, 4.2 | **220**; 3.4, 3.6 | 22.8; 16.0 µs |
| 280,000 | 272; 1.4, 2.8 | 99; 3.0, 4.0 | **93**; 1.7, 5.2 | 23.8; 20.3 |
| 280,000 | 80; 0.8, 3.8 | 120; 2.7, 4.4 | **168**; 2.6, 4.5 | 23.0; 16.7 |

Three runs before these looked for the rate to offer. The bare program saved 73,000 of 450,000 and 222,000 of 300,000, and this release 139,000 of 320,000. The bare program collapses when it is overloaded, so its peak is its best run.

**The goal is missed.** It is 0.8 of 272,000, which one run of three reached. The median run has 0.62 of that peak, and 1.4 times what 0.9.0's has. One run was below 0.9.0's.

## At 80%

Three runs of 20 s were offered 135,000 a second, which is 80% of this release's median. The goal's own rate would be 174,000. **All three miss a p99 of 500 ms.** The hosts had grown worse, so two were overloads.

| Thousands saved a second | p50; p99, s | Refusals | The worst host gave; withheld |
|---|---|---|---|
| 130 | 0.31; 6.4 | 85,000 | 3.4; 3.5 |
| 36 | 8.1; 21 | 1.2 million | 1.3; 5.3 |
| 54 | 5.5; 20 | 1.0 million | 1.8; 5.4 |

The first had a p99 of 0.6 to 1.1 s in each second until refusals began.

## What stands in the way

**The rate follows the cores that the worst host gives.** In this release's four runs at the peak, those cores divided by the rate are 15 to 18 µs a transfer, with the tunnels and the clients. That is also about what the average member takes.
So the goal needs 3.4 cores on every host, and they gave 1.3 to 3.4. The bare program needs 1.4, as it checks and executes nothing. With under two cores the rate falls faster still, to 33 to 36 µs a transfer. We take that for threads that wait while their core is withheld, and did not trace it.

One more overload was recorded, with 240,000 offered and 73,000 saved:

| Half / 90% / all, ms | Typical | The slowest 1% |
|---|---|---|
| Sealed | 52 / 119 / 244 | 52 / 124 / 167 |
| Every seal heard | 259 / 268 / 283 | 206 / 229 / 260 |
| Executed | 272 / 383 / 1,300 | 264 / 396 / 1,849 |
| Signed | 277 / 417 / 1,375 | 278 / 423 / 1,896 |
| Saved | 1,515 / 1,548 / 1,604 | 1,963 / 1,984 / 2,001 |
| Who was last | One member in every round. Its host gave 2.2 cores, and withheld 5.0 | The same |

That member took 944 ms from hearing a round's seals to having run it, and the others 21 to 94. The record has no profile of its threads, so what it spent its two cores on is not known.

At 16 µs, a host that gave all 8 cores would allow about 500,000 a second. That is arithmetic: **no run on sixteen whole machines has been made.**

## The main job

The releases took turns for 30 s each, at 20,000 a second. The worst host withheld 4.4 to 5.6 cores in every run. The bare program, for 15 s just before, had 143 / 356 ms.

| | p50 / p99 / p99.9, ms | Refusals |
|---|---|---|
| 0.9.0 | 482 / 2,572 / 5,493; 409 / 1,633 / 2,736; 191 / 568 / 688 | 40,372; 31,176; 252. The first run ended with two transfers unsaved |
| 0.10.0 | 210 / 434 / 514; 189 / 547 / 778; 164 / 377 / 474 | None |

So this release is within 1.1 to 1.5 times the bare program there, and neither says anything about a goal of 8 ms. Its last run was recorded:

| Half / 90% / all, ms | Typical | The slowest 1% |
|---|---|---|
| Sealed | 1.7 / 11 / 24 | 11 / 22 / 50 |
| Every seal heard | 32 / 39 / 50 | 60 / 73 / 103 |
| Votes checked | 32 / 44 / 60 | 60 / 77 / 120 |
| Executed | 34 / 55 / 83 | 63 / 100 / 159 |
| Synced, and signed | 35 / 63 / 94 | 63 / 116 / 159 |
| Held | 104 / 124 / 142 | 166 / 189 / 263 |
| Saved | 152 / 174 / 196 | 280 / 295 / 322 |
| The voting threads, until 90% had signed | Waiting for peers 57%, computing 34%, sending 4%, waiting for the disk 4% | Not sampled |
| Where the last signer lost time | Its sync 50%, votes 22%, gathering seals 19%, executing 9% | Gathering 50%, votes 50% |
| Who was last | Two members in 86% of the rounds. Their hosts withheld 4.7 and 4.0 cores | Two whose hosts withheld 4.7 and 2.6 |

A member whose host withheld nothing synced in 1.0 ms and ran a round in 1.3. The worst took 24 and 15.

## Faults at the limits

Those runs had no faults. Release 0.10.0 stood for over 3 s when a member was killed at the peak, for 5 s with 10 million entries, and for over 20 s after an empty disk. Its groups saved 95,000 a second.
Three members on one machine cannot repeat that: they have no fifteen links to fetch from, no round trips, and no disk of their own.

So: **how long does this release stand in those cases, in which phase, and what do lone members and groups save beside the bare program?** That again takes sixteen machines of 8 cores, and one more.

The workloads have the main job's members and traffic. *Large* has 10 million entries at 100,000 a second. *Overload* has 2 million, and is offered more than it can save. *Groups* has 48 nodes, three on each machine, is offered 200,000, and has seven leaders struck.
All builds are `quick` ones, on two sets of machines **with AVX-512**, 2 ms or more apart. The sets differ, so only the peak's table compares builds fairly.

### The stops

A stop is the time from the node's start until it has recovered, by its own log. Each figure is one run.

| Stop, s | Goal | `47b309e2`, on Zen 5 whose hosts withheld up to 5.5 cores | `c06e3374`, on Zen 4 that withheld up to 3.9 |
|---|---|---|---|
| A kill in the overload | 1 | 1.25 | **1.21** |
| The busiest member is killed in the large head | 1.5 | 2.9 | **3.7**; 1.50 |
| An empty disk in the large head | 8 | 22.4 | **9.8**; 6.9 |
| Of which the checkpoint's fetch | | 6.3 | 1.5; 1.4 |
| An empty disk in the overload | | 16.0 | 3.1 |

The second build has [the batched replay](a-restart-at-the-peak.md) and [the return from all peers](a-quick-return.md).
In the 3.7 s, that member's host withheld a third of its cores, its clients' resends ran on the rest, and it read 720 MB from a disk that gives 1.2 GB/s. The 9.8 s began while the head was still behind from an earlier fault.

The first build's overload ended with 2.3 million transfers unsaved, as one host withheld 70 to 80% of its cores for half a minute. Its audit reported pairs of rivals of which neither was saved. The other audits were clean.

**The driver's own figure for a stop was wrong here:** 986 ms, where nothing was saved for nearly 4 s. A resend is told `saved` even in a stall, and those answers split the gap. It now goes by the newest snapshot that a client has heard of. We saw it only because the counts by second disagreed.

### The peak, beside 0.10.0

The builds took turns on the second set for 15 s each, offered 280,000 a second. No host withheld over 1.3 cores, and all audits were clean.

| | `c06e3374` | 0.10.0, which is `b6a8f960` |
|---|---|---|
| Thousands saved a second | 235, 205, 204 | 171, 167, 127 |
| CPU for a transfer at each member, µs | 17.2, 17.5, 17.9 | 21.8, 22.0, 24.0 |
| The most memory of a member, MiB | 598, 563, 565 | 693, 686, 734 |
| Cores used by the busiest member's host, and by most others | 5.9 to 6.5; about 4.3 | 5.5 to 6.4; about 4.2 |

The bare program saved 327,000 of 330,000, and 256,000 when offered 390,000 or 480,000. So its peak is at least 327,000, and **this build has at most 0.62 to 0.72 of it, where the goal is 0.8.**
The busiest member takes 30% of the traffic. Its host also runs those clients and the tunnels for its uploads, and had the fewest idle cores. We did not trace whether it sets the pace.

### Groups

They saved 78,000 a second with the first build, and 74,000 with the second, at 35 and 44 µs for each group. **That is a miss, and less than 0.10.0's 95,000 on other machines.** We did not run 0.10.0 beside them, so a loss is not ruled out.
The first run drained its backlog. The second ended with 900,000 transfers unsaved, and had single seconds with almost none. Both audits were clean.

Leaders fall on hosts by chance. In the first run two hosts had three leaders each and five had none, and those two were the slowest in every stage. Each host also wrote 200 MB/s for its three nodes.
A run with a machine for each node would tell that from the cost of a group itself.
