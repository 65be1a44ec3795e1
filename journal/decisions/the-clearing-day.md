# The clearing day

## The problem

Each feature had been tried by itself. A real day has them all at once: wallets that pay, swap and reserve, while firms come and go, keys and the release change, and machines fail.
`workloads/clearing-day.toml` is ten minutes of that.

## Who plays the operators

| Option | Verdict |
|---|---|
| A script beside the driver, as `scripts/amend_trial.py` was | The workload's file would not say what happens, and the audit would not know that a member has left on purpose. |
| The promise checker, which has these changes already | Its clients are in Python, and it is not built for thousands of orders a second. |
| Faults of the driver, which run the commands that the docs give | Chosen. The script now only writes such a workload. |

Our first version tried a refused approval again for five minutes, and so hid its own mistake: it had written an amount that could be read two ways. It now gives up after 20 s, and says why.
Scaling the file down also made the driver loop for ever, as a member was left with no key for the coin. Scaling now keeps a key for each asset.

## What has been run

One run at 3% of the size, with all 16 members and 150 orders a second, on a machine that builds had saturated. The audit was clean. Orders were final in 157 ms at the median, 626 at p99, and 1,988 at p99.99.
The departure took 93 s, the join and the new head key 73 s each, and the stale close 62 blocks.

**The full size has not been run.** By arithmetic, each of its 25 nodes writes about 3 GB of history, which one disk must hold. The audit also checks only a sample of the statements, and not one for every order.
