# A short loop from an edit to a timing

Tuning was never reached in two releases, partly because one comparison took ten minutes or more. A model tester's `cargo install` of 0.9.0 took 16 minutes on 32 cores, nearly all on one thread, and gave a program of 293 MB.
The goals were 90 s from an edit to a program that can be timed, and 6 minutes for a release build that is at most 2% slower.

Unless it says otherwise, each figure is from a virtual machine with 32 AMD EPYC cores and no AVX-512. Its host was busy at times. A star marks a run in which it withheld half a core or more.

## Why signatures needed link-time optimisation

`Cargo.toml` said that signatures would be checked three times slower with none. The first guess was that our generic calls into the curve libraries could not be inlined across crates. That was wrong.
These are µs for each signature, from `signature_cost`, in one run each on a busy Xeon with AVX-512. Differences of a third are noise.

| Link-time optimisation | Units for each curve library | AVX-512: alone; 4,096 at once | AVX2: the same |
|---|---|---|---|
| Thin | 1 | 28; 4.6 | 58; 12.9 |
| Only within each crate (`false`) | 1 | 28; 4.4 | 53; 12.8 |
| The same | 16 | 24; 4.2 | 62; 16.2 |
| `"off"` | 1 | 30; 5.5 | 46; 13.2 |
| `"off"` | 16 | **49; 11.5**, and again 42; 12.3 | 65; 17.9 |

Only the last row is slow, so the harm is done inside the library, when nothing inlines across its own units. How our own crate was split made no difference, from 1 unit to 256.
Both curve libraries now have one unit in every profile that inherits from `release`, and `quick` needs no link-time optimisation.

## The release build

| Profile | Build from nothing | MiB | Peak, thousands a second | Its CPU for each transfer, µs |
|---|---|---|---|---|
| 0.9.0's fat one, with no line tables | 913 s | 55 | 318, 301, 194\* | 29.4, 30.1, 33.6\* |
| Thin, one unit for each crate | 562 s | 59 | 322, 268\*, 197\* | 28.6, 31.4\*, 33.5\* |
| Thin, 16 units for each | 200 s | 80 | 314, 256\*, 216\* | 29.9, 32.7\*, 33.3\* |
| The new `quick` | 207 s | 73 | 293, 267, 181\* | 31.4, 32.8, 35.6\* |

The first was built from 0.9.0, and the others from a commit soon after it with the same hot paths. The fat build's one busy core ran beside the other builds.

- **Line tables were four fifths of the size, and little of the time.** Dropping them was expected to save minutes. A panic still names its file and line, and a backtrace its functions.
- **Thin with one unit was expected to meet the goal, and did not.** It still has a few huge units, each on one core.
- **In one process, thin costs more than it does at the peak.** Over six runs the step's median was 40.1 µs a transfer when fat, 44.2 with either thin profile, and 44.9 with `quick`. The engine's was 6.3, 5.8, 6.5 and 6.9 µs an order. The step's gap [comes from one function of Dalek's](a-cheaper-step.md#why-thin-link-time-optimisation-was-slower).

The choice is between the two thin rows: one unit for libraries and for the six hot crates, and 16 for the shells.

It builds from nothing in **180 s**, and has **77 MiB**. That was on a second, quieter machine of the same kind, where 0.9.0's code then ran under both profiles in turn:

| Profile | Peak, thousands a second | Its CPU for each transfer, µs |
|---|---|---|
| Fat | 312, 337, 326 | 29.2, 27.9, 28.6 |
| The chosen one | 329, 345, 319 | 28.0, 26.9, 28.6 |

So it is no slower at the peak, though three runs cannot show a difference of 2%. It was not timed beside the fat build on the wallet, on the main job, or with AVX-512.

## After an edit

`quick` was thin, and so optimised the whole program again after any edit. It is now incremental. These are single timings of `scripts/compare.py new=. --laps 0`.

| Edit | The program | The benchmarks in one process |
|---|---|---|
| A line in `head`'s poll | 10 s | 4 s |
| A line in `step` | 12 s | |
| A line in `format` | 18 s | |
| A new field in `step`'s `Lanes` | 49 s | |
| A new field in `book`'s `Engine`, and a line | 71 s | 11 s |

The price is that `quick` takes 6 to 9% more CPU at the peak than the fat build. So it compares changes, and figures for the docs come from `release`.

A model reviewer proposed a separate program for the driver. It was not built: an incremental build does not compile the driver again, `--binary` already lets one driver time two releases, and `cargo install --git` wants one program.

## Benchmarks in one process

The simulator already runs members and engines, but it checks far more than they compute, and its builds have mutants. So `crates/costs` has the least shell for each.
The step's has whole members, and not only the crate `step`, as much of a step's cost is in `head`.

## The test disk

One `slow_disk` or `power_loss` in a workload put every member on the test disk, which took a model tester's p99 from about 20 ms to 132. Now only the members that it strikes get one.
That disk also turned direct writes into held ones. So a whole checkpoint stayed in memory, and then went through the cache in one burst, at every member at once.

Passing direct writes straight on would cost nothing, but a kill would then lose none of them, and a missing sync of the log would go unseen. So the disk holds the newest one back, and passes on the one before.

This is the main job for 30 s on the second machine, with release builds, and a `slow_disk` of 0 ms at all 16 members.

| | No test disk | The new one | 0.9.0's, in one run |
|---|---|---|---|
| p50, ms | 13.9, 14.9, 35.1 | 14.2, 12.7, 13.9 | 13.5 |
| The median second's p99 | 26.1, 31.1, 70.5 | 24.4, 21.0, 27.0 | 37.3 |
| p99 | 157, 220, 178 | 182, 27.9, 39.2 | 137 |
| CPU for each transfer, µs | 66.0, 64.3, 58.1 | 64.5, 68.8, 68.2 | 69.5 |
| The most memory, MiB | 369, 352, 376 | 363, 348, 348 | 408 |

No cost shows. But this machine had spells of long waits with no test disk at all, so the p99 says little here. In the third run with none, the host withheld 0.4 cores.

## The baseline of 0.9.0

This is 0.9.0 with its own fat profile, under the new driver, in three laps. No audit found a violation.

| Load | Measure | Runs |
|---|---|---|
| The main job, 30 s | p50, ms | 16.9\*, 13.0, 34.1\* |
| | p99 | 48.8\*, 29.3, 105\* |
| | p99.9 | 62.1\*, 41.3, 126\* |
| | The median second's p99 | 35.6\*, 21.9, 67.5\* |
| | CPU for each transfer, µs; bytes written | 65.7; 1,393\*, 67.3; 1,502, 58.9; 1,288\* |
| The peak | | The first row [above](#the-release-build) |
| `wallet.toml` | p99 at 5,000 orders/s | 22.7, 42.2\*, 46.9\* |
| | p99 at 60,000/s from one account | 293, 12,190\*, 383\* |
| | From 100,000 sub-accounts: thousands saved a second | 37.0, 29.4\*, 35.8\* |
| | Their p99; orders unsaved at the end | 4,612; 27,700, 7,520; 236,003\*, 4,702; 40,700\* |
| | The wallet's CPU for each order, µs; MiB | 135; 965, 135; 1,014\*, 137; 974\* |

**Withheld cores matter more than any profile.** With three of them gone, the main job's median wait tripled and the peak fell by a third. CPU for each transfer of the main job *fell*, as rounds grew. So the table of `compare.py` shows `steal` for every run.

**The clearing day has no baseline.** Its `rekey` is mended, and a small copy passes in the tests. One full run of 0.9.0 was tried, with no stale close, so as to fit a limit of 15 minutes on that machine. Its set-up took 79 s, and its traffic 600.
It had written 32 GB and given no report when it was stopped at 850 s. How far its statements and audit had come was not recorded.

The whole of `busy-head.toml` ran once on the second machine, with a build from early in 0.10.0, and **its audit was clean**. Nothing was refused. Its p50 was 12.2 ms, and its p99 164, which misses the limit of 10.
