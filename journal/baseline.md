85f1aa7d87fc44221bceae65d9b5e26b8ac53115

# The baseline

This is the first commit that ran `busy-head.toml` from end to end. Speed work is measured against it.

The machine was a 32-core virtual AMD EPYC (Zen 3, **no AVX-512**) with one virtual disk, running nothing else.
Its host has other tenants. Runs of the two commits alternated, and all are shown. None broke an audit rule.
`7b275fe` has the changes in [one-machine-latency.md](decisions/one-machine-latency.md), and still uses glibc's allocator.

## The whole workload, one run each

`headwater bench workloads/busy-head.toml`

| Commit | Saved/s | p50 ms | p99 | p99.9 | Longest | CPU a transfer, µs | Peak MiB |
|---|---|---|---|---|---|---|---|
| Baseline | 19,991 | 43.3 | 85.3 | 124.5 | 158.0 | 63.8 | 364 |
| `7b275fe` | 19,989 | 19.7 | 45.3 | 59.6 | 84.7 | 66.3 | 325 |

## Thirty seconds of it, three runs each

`scripts/trial.py target/release/headwater --seconds 30`

| Commit | p50 ms | p99 | p99.9 | CPU a transfer, µs | Cores that the host withheld |
|---|---|---|---|---|---|
| Baseline | 48.4, 43.6, 44.2 | 103.4, 87.0, 75.1 | 126, 106, 127 | 64.2, 62.9, 65.4 | 1.6, 0.2, 0.5 |
| `7b275fe` | 26.4, 20.8, 22.3 | 120.5, 37.0, 51.6 | 156, 50, 60 | 63.8, 66.5, 66.8 | 1.2, 0.1, 0.4 |

The median halved in every pair. The p99 fell in two pairs and rose in one.

## A lone transfer, three runs each

The same script with `--rate 20 --seconds 6 --set entries=20000 --set burst=1 --set chain_share=0.0`

| Commit | p50 ms | p99 |
|---|---|---|
| Baseline | 10.2, 9.4, 10.2 | 60.3, 18.9, 22.0 |
| `7b275fe` | 8.7, 8.3, 8.6 | 16.8, 13.0, 14.9 |

An earlier 15-second run of the baseline, while the host withheld 7.9 cores, gave a p50 of 147 ms and a p99 of 284.

## After the second pass

Taken in turn on a 32-core machine without AVX-512, whose host was busy. The older commit had more withheld from it in
most pairs, which flatters the newer. `scripts/trial.py --seconds 35`; p50 / p99 in ms, and the cores withheld.

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Baseline | 59.9 / 121.0 (2.8) | 47.6 / 78.3 (0.9) | 41.2 / 66.2 (0.0) |
| `d51f619` | 25.2 / 58.5 (1.5) | 17.3 / 30.2 (0.1) | 16.3 / 26.2 (0.0) |

Against release 0.1.0 (`a3bb054`), in the same way:

| | 0.1.0 | `d51f619` | |
|---|---|---|---|
| Busy head, p99 | 190 (6.9), 39 (0.2), 55 (0.6) | 73 (2.7), 36 (0.6), 30 (0.1) | The ranges overlap |
| Three sites, p99 | 224 (2.9), 219 (4.7), 164 (1.2) | 143 (0.9), 135 (0.8), 137 (0.8) | |
| 3 members offered 250,000/s: saved | 206,000, 209,000, 210,000 | 221,000, 247,000, 249,000 | |
| A lone transfer, p50 | 10.0, 9.4, 9.8 | 9.5, 8.8, 9.4 | No change shown |

On Zen 4, in a slow spell of its host, one pair of 10 s gave 15.4 / 26.9 for 0.1.0, and 12.6 / 20.0 after it.

## After the third pass

`b4cbc2f`, in turn with older commits, on Zen 3 with a busy host. As before, the cores withheld are in brackets.

| | Older | `b4cbc2f` |
|---|---|---|
| Against the baseline: busy head, p50 / p99 in ms | 48.4 / 92.1 (0.9), 43.8 / 71.6 (0.3), 44.7 / 72.6 (0.4) | 24.2 / 44.0 (1.1), 20.2 / 32.5 (0.1), 19.4 / 35.9 (0.1) |
| Against 0.3.0 (`a89a688`): the same | 40.0 / 97.1 (3.2), 17.8 / 31.4 (0.0), 19.3 / 32.3 (0.2) | 22.4 / 54.8 (0.8), 34.3 / 75.5 (3.5), 31.7 / 74.1 (2.3) |
| 3 members offered 650,000/s: saved | 147,000, 169,000, 173,000 | 191,000, 197,000, 198,000 |
| `short-faults.toml`: a quiet member's pause, ms | 626, 741, 696 | 448, 480, 643 |
| The busiest member's pause, ms | 905, 950, 1,834 | 717, 703, 1,055 |
| A lost disk, s | 5.7, 7.0, 5.6 | 2.2, 2.2, 2.3 |
| Peak memory in those faults, MiB | 570, 570, 547 | 464, 435, 438 |

The busy head's waits against 0.3.0 follow the host, and show no gain. The one setting that might have harmed them, how
soon a lane is streamed, was then run 12 times each way on Zen 3. With under half a core withheld, the p99 was 27.7 to 37.5 ms
at two ticks, and 27.2 to 32.2 at eight.
