85f1aa7d87fc44221bceae65d9b5e26b8ac53115

# The baseline

This is the first commit that ran `busy-head.toml` from end to end. Speed work is measured against it.

The machine was a 32-core virtual AMD EPYC (Zen 3, **no AVX-512**) with one virtual disk, running nothing else.
Its host has other tenants. Runs of the two commits alternated, and all are shown. None broke an audit rule.
`7b275fe` has the changes in [one-machine-latency.md](one-machine-latency.md), and still uses glibc's allocator.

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
