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

## Matching every order against a statement

The audit first read five sub-accounts' statements, which shows little of three million orders.

| Option | Verdict |
|---|---|
| Ask the wallets for each sub-account's statement | Not built. That is three million statements, and each reads whole rounds for its few lines. |
| Call the library that makes the lines | Not built. It would leave out the member's index, the wallet's ids and the file's format. |
| Run `headwater statement --sub-accounts --wallet` for each firm and asset | Chosen. It is thirty commands, and what an accountant would run. |

The lines that must be there are worked out from the orders, with none of the product's code for movements.

## Fitting it on one disk

We had guessed 75 GB, and had room for 60. The nodes' files came to 98 GB at the close. Each node had 3.1 GB of history, at 359 bytes a transfer, and a checkpoint took 250 MB.
Little of that is waste. An order is about 2.2 transfers, as a trade has two orders and a [split](a-faster-wallet.md) hides a payer's change. Funding the sub-accounts adds about two million more.

| Option | Verdict |
|---|---|
| An object store for each group | It saves 8 copies of 24, which is too few. |
| That store in memory | About 50 GB, which we did not have either. |
| `keep_days` | The audit needs all the history. |
| Hard links between identical files | Chosen. We had expected nodes to end their parts at different rounds, but parts and checkpoints were the same byte for byte. The two runs took 35 and 42 GB at most. |

`scripts/share_copies.py` compares the files before it links them, so it hides no damage. Its reads are extra load on the disk that is being measured.

## The runs

All had clean audits. The machine was a Zen 5 with 32 cores and one disk.

| Run | Load average | p50, s | p99, s | Longest, s | Trades never taken |
|---|---|---|---|---|---|
| 3% of the size, with sampled statements | Saturated | 0.16 | 0.63 | 2.0 at p99.99 | |
| Full, before the two fixes below | 112 | 0.40 | 18 | 46 | 0 |
| Full, at `667db35f`, with both | 135 | 0.64 | 73 | 82, of those that were taken | 15,827 |

In the full runs the departure took 97 and 92 s, the join 82 and 78, and the new head key 77 and 88. Both stale closes took 62 blocks. The members used 10.5 cores and at most 1,151 MiB each, the wallets 4 cores, and the driver 0.6.
The thirty statements took 121 and 141 s.

**The second run was worse than the first, so the fixes below did not mend the day.** Its first 150 s, at a load near 60, had no wait over 1.2 s, though a firm left. The load then rose to 180.
Waits began to grow at 310 s, long before the upgrade, and stayed at 70 to 80 s until the close.

We kept no record by firm, but the statements say what was late. They had 19,755 lines fewer than the first run's. A trade that is offered and never taken lacks 1.25 lines on average, which for 15,827 makes 19,784.
So the offers were saved, payments were not behind, and only takers were late. That many trades are about what one firm is offered in 80 s.

Our reading of the code, which no experiment has confirmed, is this. A wallet keeps some five seconds of this head's rounds. A feed that is further behind must fetch every round again, and soon from history.
A member with no idle core gives such readers about 0.13 of one, and charges them by the clock, so a read that waits for a core pays for that wait too.

## Why an outage cost far more than its length

In the first full run the upgrade stopped the head for 9.7 s, and orders then waited for up to 46 s. Our first guess was the crowded machine. But the wallets' logs had thousands of lines, one for each question that had failed.

We made a small case of it: 4 members 40 ms apart, 3 wallets, the same orders at 5,000 a second for 30 s, and every node killed for 3 s. It ran on eight cores, and was as slow with most of the machine idle.

1. **A listing fell apart.** A wallet asks for up to 250 sub-accounts' entries in one request. If that failed once, it asked for each by itself. A member takes 32 such requests in each round, and the wallet's feed waited behind them.
   The request is now repeated whole. At most 24 are under way, so questions that come meanwhile fill the next ones.
2. **An outage passed for a stuck transfer.** One run with that fix was as slow as before, and its logs had just 64 more lines, which is the limit on questions about offers.
   With no member, the engine kept its last word that the head was saving. After 3 s it dropped all that it had signed. If the first link took an offer, it blamed that, and asked about every offer for 10 s. It now hears that the connection is gone.

| Build | Longest wait in each run, s | Median wait, s |
|---|---|---|
| Before | 29.4, 24.8, 24.6 | 10.0, 9.4, 8.4 |
| With the first fix | 6.3, 5.5, 23.1 | 0.41, 0.28, 0.54 |
| With both | 5.1, 5.3, 5.2 | 0.27, 0.30, 0.30 |

The first two builds ran in turn, and their first pair shared a saturated machine. The third ran afterwards. The second fault strikes only now and then, so three runs do not prove it gone. A test shows the rule.

## What is left

- **The limit of 5 s is missed.** Run the day on a quiet machine first, and record the waits by firm.
- Charge readers their own CPU time, and see whether a feed then catches up.
- The upgrade stopped the head for 9.7 and 12.2 s: about 1.5 s until the new program ran, and the rest until all had loaded their state. A [new program that loads while the old one votes](staged-upgrades.md#what-is-left) would remove most of it.
- In the first run, two of the three changes of manifest came with waits of 5.7 and 7.0 s. So did the last ten seconds, with 6.3 s, perhaps because 24 nodes wrote a checkpoint to one disk.
- A wallet that has cause to doubt offers asks about each sub-account's in a request of its own. So after one trade whose offer was gone, its trades are limited to 32 sub-accounts a round for 10 s. That is by reading, as the day has no such trade.
- We did not look for the highest rate that the machine carries.
