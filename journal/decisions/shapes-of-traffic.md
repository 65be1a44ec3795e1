# Which kind of traffic, or caller, to speed up

## The problem

All tuning had been done on the main job, through the WebSocket. Any other use might have been far slower.

## Measurements

`scripts/speed-table`, on 32 EPYC cores without AVX-512. Sixteen members with 2 million entries, at 20,000/s unless a row says otherwise; p50 / p99 in ms, for each run of 8 s.

| Traffic | Runs |
|---|---|
| The main job | 20.7 / 41.9, 19.1 / 34.0, 20.8 / 38.0 |
| A lone transfer | 8.6 / 15.7, 8.7 / 15.7, 9.7 / 18.5 |
| 5 members | 8.4 / 14.0, 8.9 / 15.8, 10.1 / 17.5 |
| One member has 90% | 26.6 / 49.1, 21.8 / 41.5, 23.9 / 43.7 |
| 64 inputs or outputs, 1,000/s | 12.8 / 22.6, 11.6 / 19.8, 12.8 / 19.7 |
| 90% in chains of up to 100 | 17.4 / 33.6, 17.0 / 31.5 |
| 8 callers on the WebSocket, beside an even 20,000/s | 14.1 / 22.7, 13.2 / 20.1 |
| The same over HTTP, with JSON | 15.5 / 25.1, 12.9 / 18.1 |

None is much worse than the main job, and HTTP costs nothing that shows. The gap was in the clients. With three idle members:

| | Python before | Python now | TypeScript |
|---|---|---|---|
| One payment, median ms | 9.2, 10.0 | 9.0, 8.6, 9.2 | 9.3, 8.9, 9.6 |
| 16 callers, payments a second | 142, 140 | 234, 263, 239 | 558, 569, 549 |
| One through the wallet service, ms | 4.8, 4.3 | 3.7, 3.7, 3.6 | 3.7, 3.8, 3.8 |
| 10,000 through it, a second | 2,956, 2,902 | 9,944, 11,746, 12,778 | 9,140, 10,749, 9,587 |

A client's own payment takes two rounds, as it first saves an entry of the exact sum. The service sends both at once, and so takes one.

## What was changed

| In the Python client | How we knew | Gain by itself |
|---|---|---|
| Parsed addresses are remembered | 95% of a batch's profile was parsing the same two | A batch: 311 to 38 µs of CPU a payment. New payees must still be parsed |
| `urllib3` in place of `httpx` | 70% of a lone payment's profile was in `httpx` | With the other change, half the function calls |

Encoding is now a third of a payment's work. It was left: whoever needs more than 250 a second should use the service.

## Shapes again, by their cost to a member

Three members and their clients shared five Zen 5 cores with other work, at 60,000 a second. So the waits say little, and the processor time more. Each cell has three runs, and no audit found a violation.

| Traffic | CPU a transfer, µs | p99, ms |
|---|---|---|
| The main job's | 21.5, 19.9, 17.3 | 60, 160, 184 |
| 90% in chains of up to 100 | 21.5, 17.4, 17.3 | 69, 355, 443 |
| One member has 90% | 17.5, 18.1, 19.8 | 196, 285, 859 |
| Four assets | 18.8, 20.9, 18.4 | 154, 115, 716 |
| All owners in self-custody, before | 17.7, 18.8, 18.7, of which executing 3.4, 3.4, 3.4 | 251, 419, 455 |
| After | 19.8, 18.0, 18.0, of which executing 3.1, 2.6, 3.0 | 125, 455, 421 |
| 64 inputs or outputs, at 8,000 a second, before | 133, 124, 122 | 48, 461, 457 |
| After | 133, 119, 118 | 78, 83, 135 |

**Wide transfers were the worst.** Work on fewer than 256 transfers stays on the voting thread, and a group of 64 is prefetched together. Both went by count, so a round of 16,000 entries held up every vote,
and a group's memory outgrew the core's cache. A transfer now counts once more for each 128 bytes beyond 384. In the calmest pair the voting thread fell from 0.56 of a core to 0.38.

**Self-custody comes next,** as executing takes nearly twice the main job's 1.8 µs, in the owners' tree. [Hashing its leaves together](a-leaner-executor.md#a-second-pass) took a seventh off.

At 20,000 a second of the main job's traffic, five pairs had a p99 of 62, 51, 78, 71 and 96 ms before these changes, and 63, 68, 79, 50 and 58 after. CPU was 32.7 to 39.6 µs before, and 32.9 to 41.3 after,
and higher in four of the pairs. The later build has other work in it too, and a quiet machine has not settled this.

`examples/interfaces.rs` with three members beside 20,000 a second, on the same cores, gave these medians in ms. HTTP again costs nothing that shows. [Swaps](trades-in-the-wallet.md) are timed through the wallet.

| WebSocket | HTTP with JSON | A balance | 100 entries | A look-up | Of an unknown id | A receipt |
|---|---|---|---|---|---|---|
| 29, 24, 30 | 29, 25, 26 | 13, 15, 18 | 15, 18, 13 | 4, 2, 4 | 17, 25, 15 | 8, 9, 4 |

## The wallet service

Offered 5,000 payments a second for 4 s, it has a median of 7 ms and a p99 of 69 to 138. Sampled payments were slow only in the first 0.3 s, while connections open and just after a large batch,
and took 4 to 12 ms afterwards. We did not establish which of the two is the cause. Offered 20,000, it saves 17,800 to 19,400 and falls behind.

A false lead: in the first second of a devnet, every member waited about 200 ms between a certificate and its hold, and all went on at once. That fits a lease running out as the
devnet slows its blocks after the set-up. It came once in a run, long before the table's load begins.
