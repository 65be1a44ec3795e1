# What the fixes of 0.9.0 cost

We keep a fix even if it slows the product. [The manual](../earlier-figures.md#what-the-fixes-of-090-cost) has the method and the newest figures. These are of a build from before `463de85a`. Its two bad runs have not come back, and are not explained.

| | 0.8.0 | That build |
|---|---|---|
| Main job, median in ms | 23, 35, 17 | 17, 18, 55 |
| Main job, p99 in ms | 103, 204, 106 | 111, 56, 540 |
| Main job, transfers refused | 0, 0, 0 | 0, 0, 1,817 |
| Wallet at 5,000 orders/s, p99 in ms | 24, 51, 41 | 19, 27, 28 |
| Wallet at 60,000 orders/s from one account, p99 in ms | 342, 257, 217 | 289, 294, 235 |
| Wallet with 100,000 sub-accounts, orders saved a second | 46,000, 45,200, 44,100 | 34,500, 37,100, 40,400 |
| Wallet's peak memory in MiB | 740, 732, 748 | 933, 952, 933 |
| A group's leader is killed three times: the longest wait in ms | 34, 35, 31 | 33, 38, 31 |

The last row is from `scripts/failover.py --members 3 --entries 20000 --rate 1000`. We do not know why the main job's third run of 0.9.0 was so slow.
In its first run the wallet still had 47,700 orders left at the end, so that run failed, and 27 balances were not audited.

## Two later builds

`b01517d2` had medians of 18\*, 14 and 14 ms on the main job, p99s of 50\*, 261 and 74 ms, and took 66, 68 and 66 µs. Beside it, 0.8.0 had 17, 16\* and 28\* ms, 111, 62\* and 353\* ms, and 61, 66 and 59 µs. The host was busy in the starred runs.

`8f334b29` ran the main job in the same way. It had medians of 28, 14 and 15 ms, p99s of 125, 81 and 73 ms, and took 62, 69 and 69 µs. Beside it, 0.8.0 had 25, 16 and 14 ms, 88, 503 and 249 ms, and 64, 67 and 67 µs. The host was busy in the first three of those six runs.
