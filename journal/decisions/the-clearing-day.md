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

## The day with 0.10.0

The limits are now a p99 of 200 ms and a p99.99 of 2 s. **Both are missed, mostly for the one disk that 24 nodes share.**

### Method

A run could take 15 minutes at most, so we shortened the gaps between the faults, and kept every rate. The machines had 32 virtual cores and one disk: a Zen 3 with no AVX-512, and a Zen 5 with it. The builds were `quick`, and each row is one run.
The driver had the patch of `07d50889`, which writes when each leg of each order was due, sent and final. A script read the processes, threads and disk from `/proc` every second. 0.9.0 was not run.

| Build | Machine | Data | Traffic | Seconds of the faults, in the file's order | Cores withheld | p50, ms | p99 | p99.99 |
|---|---|---|---|---|---|---|---|---|
| `7066a104` | Zen 3 | Disk, with `share_copies.py` | 420 s | 10, 115, 205, 220, 325, 360, 390, 430 | 0.2 | 359 | 10,119 | 17,283 |
| **`755a6081`** | Zen 3 | Disk | 330 s | 10, 80, 145, 155, 225, 275, 300, 340 | 0.6 | 227 | 6,203 | 11,172 |
| `6e2fb301` | Zen 3 | Memory | 275 s | 2, 70, 3, 140, 235, 40, 258, and no close | 0.5 | 66 | 408 | 2,143 |
| `755a6081` | Zen 5 | Disk | 100 s | Account key 20, upgrade 35, kill 80 | 0.6 | 73 | 1,937 | 3,085 |
| `755a6081` | Zen 5 | Memory | 60 s | None | 0.5 | 40 | 102 | 146 |

Only the second was audited, and it was clean. The first ran out of time in its audit, and we ended the others with their traffic. The first two differ in length and in the script's reads, so they do not measure the work between them.

### What each change gained

These had no faults, and ran for 60 s in memory on the Zen 3. Each adds to the row before. [Their reasons](a-trades-steps.md) are elsewhere.

| p50 / p99, ms | Cores withheld | A payment | A taker's feed | A swap | All orders |
|---|---|---|---|---|---|
| `7066a104` | 1.5 | 74 / 153 | 17 / 131 | 166 / 337 | 98 / 311 |
| Listings and feeds with no barrier | 1.7 | 66 / 130 | 4 / 29 | 130 / 239 | 84 / 216 |
| Two threads for a wallet's requests | 1.2 | 56 / 91 | 5 / 24 | 112 / 169 | 69 / 158 |

### What stands in the way

[The table of where the time goes](../where-the-time-goes.md#the-clearing-day-on-one-machine) has the audited run.

- **The disk.** With the disk, 55% of the orders were over 200 ms, and in memory 4%. A member's new history is only 4.6 MB/s, yet the device wrote 21 for each node. Most of the rest is the log and its zeros, by subtraction. We did not count those by kind.
- **A spell every 40 s.** In memory, six spells with waits of 0.6 to 0.7 s came 35 to 44 s apart, whatever the faults did. That is about the time between checkpoints, which fall due at all members in the same round. We did not record them there, so this is an inference. On the disk we had first blamed the host's write-back for the same rhythm.
- **The upgrade.** In memory no order ended for 1.4 s, and the longest waited 2.3 s. It alone put 0.027% of the orders over 2 s. On the disk the head stood for up to 3.2 s, where the first run had 4.8.

The other faults cost little. In memory, no amendment's turn, kill or rollback fell in a spell of waits over 400 ms. The groups had new leaders within 0.2 s of the kill.

### Wrong guesses

We had expected late takers, as in the older runs. But the feed was the longest leg in at most 1% of any spell's slow orders, and all ten wallets suffered alike. The driver was not the cause either: it used 0.8 cores, and sent 99% of its requests within 12 ms.

After the departure, "cannot link to a peer" was logged for minutes. We took it for members calling the firm that had left, but in a small rerun all 96 lines were that firm's own, about groups' followers.
A follower hangs up on callers, which ends in a reset or not by chance. Those were two wordings, and each change of wording was logged. They are now one, so each address is named once.

## What is left

- [The bytes have since been counted, and cut by a third](packing-wallets-traffic.md). Both limits are still missed.
- Give each node a disk, as real firms have. The driver cannot yet spread wallets over hosts.
- Run the whole ten minutes three times, in turn with 0.9.0, and with AVX-512.
- A wallet that has cause to doubt offers asks about each sub-account's in a request of its own. So after one trade whose offer was gone, its trades are limited to 32 sub-accounts a round for 10 s. That is by reading, as the day has no such trade.
- We did not look for the highest rate that the machine carries.
