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
