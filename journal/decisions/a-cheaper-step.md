# A cheaper step

## The problem

Sixteen members at 20,000/s wait 3.8 steps at the median, and about 6 at the p99. So a p99 of 8 ms needs a step of about 1.2 ms, and it was 1.6 to 1.7 with AVX-512.
This entry is about the processor's part. [Where the time goes](../where-the-time-goes.md) has the disk's.

We began by looking for waste, and found a flat profile: beside the curve and the kernel's sockets, no function had over 1.5%. **The largest gain was not in the profile at all.** It was the time that the thread that votes took to wake.

## Method

Switches took turns of 1 or 2 s within one run of a `quick` build, in random order. They, their counters and `scripts/turns.py` are in `2f7622f5`. Cells are medians over the turns. Each table is one run, and differences of under a tenth in a wait mean little.

- **Zen 5:** 32 virtual cores with AVX-512, quiet, with the data **in memory**. So its waits leave out the disk.
- **Zen 3:** 32 virtual cores without AVX-512, and one disk. Half of the runs there were spoilt by the host or the disk, and are left out.

Small savings of CPU were timed another way. Two builds ran on alternate members of one head with even traffic, on five busy cores, so both met the same noise. Two equal halves differed by 0.4%.

## Where a step goes

The mean member, in µs, with votes checked by fours.

| | Zen 5 | Zen 3 |
|---|---|---|
| **The step; its transfers** | **1,740; 35** | **3,550; 71** |
| Transfers' signatures, on the thread that votes | 295 | 1,162 |
| Votes' signatures | 260 | 522 |
| Ten to twelve polls; of that, executing | 274; 133 | 553; 271 |
| Sending; reading | 180; 150 | 245; 253 |
| Submitting the write; waking other threads, and other effects | 71; 66 | 112; 128 |
| Asleep, five times | 423 | 545 |
| Beside that, the helper's signatures | 310 | 1,291 |

## What was kept, each by itself

| Change | Where | Before | After |
|---|---|---|---|
| **Staying awake between quick steps** | Zen 5: p50 / p99, ms; step | 6.9 / 10.4; 1.73 | 4.5 / 10.9; 1.10 |
| | Zen 3 | 13.1 / 21.2; 3.55 | 12.5 / 22.0; 3.22 |
| Votes by eights | Zen 5 | 6.9 / 14.0; 1.74 | 5.9 / 10.2; 1.55 |
| | Zen 3 | 13.1 / 21.2; 3.55 | 12.7 / 30.3; 3.61 |
| A busy member's intake stays on the thread that votes | Zen 3, one member with 90%: p50 / p99 | 23.2 / 40.8 | 20.0 / 37.2 |
| Then, a second check of clients' transfers starts at 24, not 256 | The same | 21.4 / 39.9 | 16.5 / 31.7 |
| One queue of checks; each header hashed once; proposals only when the window is open; no task woken at each saved snapshot | CPU of the thread that votes; of the member | 1.06; 1.05 | 1; 1 |

The last row's changes were not timed apart. By the profile they had 1, 1.3, 0.4 and 0.6% to gain, and a needless measuring of each round for the log had 0.6. The Zen 5 row of staying awake, and that of the second check, had larger batches of peers' transfers on both sides.

**Staying awake** had been tried twice and dropped, both times on Zen 3, where a wake-up is a small part of a step. With AVX-512 it halves the context switches, from 12 a step to 6. A sender then has nobody to wake either.
It costs the thread's idle time: 20.6 cores in all, against 16.6. With a busy host or a slow disk it was often worse, such as 17.6 ms against 14.2, and 53 against 35. So a member does it only while its rounds are under 4 ms apart, and gives way to any other thread.
The trial had no such rule. Its p99 is of six single seconds, from 7.2 to 12 ms, so **it shows a shorter step, and not yet a shorter tail.**

**Votes by fours** never made a batch with AVX-512, where fewer than six signatures are checked singly. Part of that row's gain is probably noise, as the votes took only 33 µs less.

**The intake** went to its own thread once 256 transfers were open, however few a turn had to handle. A transfer then made three round trips between threads, and each return waited for a check to end. That cost most of a step.
We had blamed large batches of clients' transfers. Smaller ones gained nothing at first, as each made those trips: 21.3 ms against 21.9 with 24, and 28.1 with 12. They gain only beside the other change.

**Proposals** are not cached. They depend on six modules, and a stale one would be a wrong seal. Most polls now just never reach them.

## What gained nothing

| Idea | Result |
|---|---|
| Batches and streams of 24, not 12 | Zen 5: 6.9 ms against 5.9, for a core less. Zen 3: 14.2 against 16.1 in one run, and 17.3 against 16.6 in another. Not clear, so not kept |
| All 15 votes at once; streaming only with beats | 3 to 4% less CPU, and the same wait |
| Clients' transfers checked by the helper | 6.9 against 6.9 on Zen 5, and 21.3 against 21.5 with one busy member on Zen 3 |
| The thread that votes leaves all checks to a busy helper | Three sites on Zen 3: 144 against 130 |
| Ticks of 3 or 8 ms; holds that wait 0 or 8 ms | Three sites: within 1 ms, but for 122 against 117 with the long tick |
| A lower class or priority for helpers, and short slices for the thread that votes | Within the noise |
| Huge pages for the whole heap | 3.5 to 4.4% less CPU for a tenth more memory. Not kept: they have [paused rounds for 12 ms](a-leaner-executor.md#what-failed), and thousands of idle nodes must fit on one machine |
| A larger cache for each thread in the allocator | Under 2% |
| Hints of each point's x | Dalek 5.1.1 still makes a point only by decompressing it |

Coarser batches of heavier rounds, two a round and three streams, gave 24 / 34 ms against 30 / 43 at 60,000/s on Zen 5. Finer ones gave 30 / 47. Members there have two cores each. One with eight would lose its parallel checks, and that was not timed, so this was not kept.

## Why thin link-time optimisation was slower

[The step took 10% longer](a-short-loop.md#the-release-build) than in a fat build. We guessed at Commonware's point addition, which is a call with large copies. But every build has that call, and all were equally fast with AVX-512.
The cause is in Dalek. Its loop for small batches is generic, and so is compiled in our crate. Its point addition is too long for a thin build to import, and a fat one inlines it. These are µs for each signature, the best of ten runs on one Zen 5 core:

| Dalek, so many at once | 4 | 15 | 64 | 2,048 |
|---|---|---|---|---|
| Thin | 21.4 | 16.1 | 14.7 | 9.4 |
| Fat | 18.6 | 13.9 | 12.6 | 9.7 |
| Thin, with `-C llvm-args=-import-instr-limit=400` | 20.6 | 15.6 | 14.3 | 9.8 |
| The same with 700 | 18.5 | 13.8 | 12.5 | 9.5 |

Large batches do not gain, which is why the peak showed nothing. Cargo can set that flag only for every profile, in `.cargo/config.toml`. It was timed in a small program, and its cost to the whole build was not.

## What stands in the way

| Aim | Measured | The limit |
|---|---|---|
| Without AVX-512, 0.6 times the p99 | By the rows above, a step is 5 to 15% shorter | Signatures are 2,975 of a step's 4,858 µs of CPU. Each takes 32 µs on half a core, and no batch that a round can fill is much cheaper |
| 100,000/s at a p99 of 100 ms | Zen 5: 108 to 128 / 158 to 191, with none refused, in 22 cores | A round of 2,800 takes 28 ms: 29 of checks on two threads, and 10 of executing, for much of which the intake waits. On a disk it would also write 1.1 GB/s |
| Three sites at 120 ms | Zen 5: 107.6 / 119.8. Zen 3: 117 / 133 | 92 ms are crossings. On Zen 3 the thread that votes is 88% busy, and half of that is signatures |
| 1.35 times the peak | Not timed again. Nothing here changes a large batch | Without AVX-512 it is [above the roofline](twice-the-peak.md#the-roofline). With it, signatures are about half of 14 µs, and [one thread executes](twice-the-peak.md#where-the-time-goes-now) |

No signature, message or sync could be taken from a transfer's path. One signature already serves a beat's three parts, and the last sync is what keeps `saved` rising across a restart.

The pools of the crate `threads` take about 4% of a light member's time to wake and park their threads, nearly all in the kernel's futex. They were not compared with Tokio's, as 0.9.0 cannot share a head with this build.
