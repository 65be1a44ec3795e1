# Twice the peak

The aim was for three members of 8 cores to save twice what release 0.7.0 does with AVX-512, and 1.35 times without. `scripts/peak-trial` runs that,
with the workload's forged, rival and repeated transfers. The quiet machine had 32 virtual Zen 3 cores with no AVX-512. The one with AVX-512 was a Zen 5
that was always full of other work, so its rates say little.

**Both aims are missed.** Without AVX-512 the head saves 1.2 times what 0.7.0 does. Three builds took turns on the quiet machine, offered 400,000 a second. The middle one
is `67d84cc3`, and the last, `92010d89`, adds [a second pass over the executor](a-leaner-executor.md#a-second-pass) and [a smaller index](bytes-to-disk.md#a-smaller-index). A star marks a run in which the host withheld a core or more.

| | 0.7.0 | The steps below | And the second pass | That, offered 90% of its peak |
|---|---|---|---|---|
| Thousands saved a second | 207\*, 278, 272 | 281\*, 321, 311 | 280\*, 334, 330 | 253, 300, 296 |
| CPU a transfer, µs | 38.4, 33.8, 35.2 | 30.4, 28.1, 28.9 | 30.4, 27.9, 27.9 | 27.9, 28.3, 28.1 |
| Of that, on the executing thread | 2.5, 1.9, 2.0 | 2.6, 2.3, 2.4 | 2.1, 1.8, 1.9 | 1.9, 2.0, 2.0 |
| Bytes to disk | 825, 814, 814 | 713, 709, 704 | 686, 682, 678 | 721, 697, 696 |
| Most MiB, with entries that grow | 544, 581, 591 | 583, 591, 584 | 576, 589, 594 | 440, 483, 462 |
| p99, ms | | | | 119, **283**, 195, with none refused. The goal is 250. |

## The roofline

With all of the quiet machine's cores busy, a point takes about 7 µs to decompress, and an addition in the sum 0.25. That is about twice what the Zen 5 takes
in a loop, and we take its cores for halves of physical ones.

| For each transfer, µs | Zen 3, all cores busy | Zen 5, in a loop |
|---|---|---|
| A signature in a batch of 4,096: one point, 40 additions, hashing and scalars | 19 | 2.6 to 3.4 |
| With a third of them in batches of 512, of which one in eight fails | 22 | 3.1 to 4.1 |
| **What 8 cores could check a second, doing nothing else** | **360,000** | **2 million or more** |

Members are not pinned, and take about 9 cores. So 1.35 times 267,000 leaves them 3 µs for all but signatures, where they need 8 or 9.
**Without AVX-512 the peak is signatures,** and [the libraries offer no more](batches-and-forgeries.md#small-batches). With it, twice the peak would
write 1.9 GB/s to the one disk that three members share, which is [about all that it takes](bytes-to-disk.md).

## Each step by itself

| Step | Before | After | How it was measured |
|---|---|---|---|
| [A view, and ids hashed together](a-view-of-a-transfer.md) | 0.66, 0.70, 0.87 µs | 0.19, 0.19, 0.26 | `examples/reading_cost.rs`, Zen 5 |
| [The intake's tables](the-intakes-tables.md) | 0.14, 0.14, 0.13 of a core | 0.08, 0.07, 0.07 | Its thread, offered 70,000 a second, Zen 5 |
| [Large batches of clients' transfers](batches-and-forgeries.md) | 3.6, 4.5, 3.7 µs | 2.6, 3.4, 2.8, but no gain while forgeries come | `examples/signature_cost.rs`, Zen 5 |
| Those three, and [checkpoints with no lock](checkpoints-with-no-lock.md) | 267,000 a second, 36.3 µs, 631 MiB | 274,000, 34.5 µs, 540 MiB | One run each, Zen 3 |
| More cached keys, and no overflow checks in the curves | Squaring is 23.0% of the time | 18.7%, and 45 MiB more | Two profiles, Zen 3 |
| Joining checks that wait | 22% of signatures in batches under 256 | 4%. With too high a limit, it was slower | One run each, Zen 3 |
| [Shorter rounds in the log](bytes-to-disk.md) | 805 bytes to disk | 712 to 718 | Zen 3 |

At 70,000 a second on the Zen 5, a whole member's CPU showed no gain from these steps beyond the noise: 14.2 to 17.0 µs a transfer before, and 15.2 to 15.9 after.

No step was timed by itself at 20,000 a second. Sifting needs over 512 claims, and joining needs a heavy round or a backlog, so neither usually runs there.
[performance.md](../../docs/performance.md) has the wait with all of them.

## Where the time goes now

The busiest member at 296,000 a second on Zen 3, in cores:

| Checks | Executing | Network | History | Look-ups | Intake | Votes | Checkpoints, indexes and the log |
|---|---|---|---|---|---|---|---|
| 6.4 | 0.55 | 0.47 | 0.44 | 0.30 | 0.25 | 0.16 | 0.24 |

With AVX-512, `800cb8d1` and release 0.7.0 took turns on the shared Zen 5. They were offered 650,000 a second, and 950,000 in the first of the new runs.

| | Thousands saved a second | CPU a transfer, µs | Bytes to disk | Most MiB |
|---|---|---|---|---|
| Now | 497, 373, 517 | 11.3, 10.8, 11.8 | 701, 798, 706 | 650, 609, 602 |
| 0.7.0 | 211, 205, 157 | 12.7, 14.1, 14.0 | 824, 987, 941 | 543, 550, 526 |

**That does not show twice the peak.** Other work took a different share of the machine in each run. Earlier pairs gave 110 against 291, and 177 against 133, and
0.7.0 has saved 411 to 510 on such a machine when it was calmer. What the runs do show is about a sixth less CPU, and the next limit. At 517,000 a second the thread that
executes was 83% busy, while checks took only 3 cores. **So with AVX-512 the peak is that one thread, near 600,000, and not yet signatures.** It takes 1.6 µs a
transfer when three members share the caches, spread over prefetching, the rules and the tables.

## Could signatures be cheaper without AVX-512?

They take 20.4 of the 27.9 µs, and the aim needs 3 less. These are arithmetic from the roofline, and none was built.

| Idea | Would gain | Why not |
|---|---|---|
| Find a forgery by halving, with points kept and sums subtracted | 0.6 µs | Too little for more code beside the curve's |
| Weights of 127 bits, which have no carry | 0.1 | The same |
| Cache each key times 2^128, for half the windows | Nothing | Dalek sums all 33 windows' buckets, whatever the scalars |

## Memory

An overload adds about 110 MiB to what 90% of the peak takes. We had guessed that the rest above the state was transfers in flight. Much of it is freed memory that the allocator keeps for 10 s.

| Freed memory goes back | Most MiB | Cost |
|---|---|---|
| After 10 s, as now. Five shared Zen 5 cores, constant entries | 608, 474 | |
| After 1 s; 0.2 s; at once. The first two also reuse larger extents | 438; 422; 397 | Within that machine's noise |
| Only reusing larger extents; and with one arena | 548, 700; 509 | |
| After 0.5 s, on the quiet machine, where the log also wrote past the page cache | 540, 544, 547, against 576, 589, 594 | 308, 298 and 305 thousand a second, against 280\*, 334 and 330 |

The last row mixes two changes. The log's thread took the same time with both, so we blame the page faults. **Neither was kept:** 8% of the peak is too much for 45 MiB, and the goal of 512 would still be missed.

## Settings that gain nothing

`358fe5b7` ran on the quiet Zen 3 with one setting changed at a time, once each, for 4 or 5 s. The switches were not kept.

No quiet machine had AVX-512. To see what limits a head whose signatures are cheap, the second half of the table checked only a sixth of each batch, with no forgeries offered.
**Those rows are a diagnosis, and no rate of the product.** Their 12.2 µs a transfer is about what AVX-512 gives.

| Variant | Thousands saved a second | CPU a transfer, µs | Most MiB |
|---|---|---|---|
| As it is, offered 400,000, twice | 315, 329 | 29.2, 28.6 | 562, 570 |
| Huge pages | 324 | 28.4 | 586 |
| Jobs of up to 4,096 signatures, not 2,048 | 325 | 28.8 | 579 |
| At most 32,768 open transfers, not 65,536 | 304 | 28.9 | 508 |
| A sixth of the checks, offered 800,000 | 468 | 12.2 | 630 |
| That, with huge pages | 481 | 12.4 | 651 |
| That, with 131,072 open transfers | 459 | 12.6 | 664 |

Half the open transfers would just meet the goal for memory, but cost 6% of the peak, and halve the pause that a member rides out without refusals.

We had guessed that this limit might bind at high rates, and it does not. With cheap signatures, 12 of the 32 cores were idle, and the thread that executes was 77% busy.
It cannot be much busier, because it also waits for the transfers' root at each round's end, and for the intake's reads of the state.

A kill at 100,000 a second stalled that head for 1.86 s, with 2 million entries.

## Sixteen machines

The question for them is whether 16 members of 8 cores save 500,000 a second for 60 s, and what p99 they have at 20,000 beside the bare message pattern. **It was not run.** They saved 231,000 to 254,000 before,
and were limited by their processors. A fifth less CPU makes that about 300,000, so the first answer is known. `scripts/hosts-trial` runs it.

## What is left

A profile on a busy Zen 5 suggests three steps for the thread that executes. None was built, and the gains are estimates.

| Step | Share of that thread's round |
|---|---|
| Hash the transfers' root in aligned runs of 2,048 while the round goes on, and not at its end | 5% |
| Parse transfers before `State::excerpt` takes the state's lock | 4% |
| Keep the slots that prefetching has found, which the round now looks up again | 5 to 10% |

In that profile, listing checkpoints took about 6% of a member's time. The thread that votes spent 1% on encoding each heavy round twice, only to learn its length.

1. Beyond those, executing on more than one thread, by sharding the tables. The peak has not been timed on a quiet machine with AVX-512.
2. Memory. Reusing the large buffers of rounds and checks would leave the allocator less to keep. A backlog could also wait unchecked, as bytes.
3. On a quiet machine: memory with constant entries, and 20 million entries (`scripts/speed-table large`).
