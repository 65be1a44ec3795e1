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
