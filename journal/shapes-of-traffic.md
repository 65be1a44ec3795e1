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

## The wallet service

Offered 5,000 payments a second for 4 s, it has a median of 7 ms and a p99 of 69 to 138. Sampled payments were slow only in the first 0.3 s, while connections open and just after a large batch,
and took 4 to 12 ms afterwards. We did not establish which of the two is the cause. Offered 20,000, it saves 17,800 to 19,400 and falls behind.

A false lead: in the first second of a devnet, every member waited about 200 ms between a certificate and its hold, and all went on at once. That fits a lease running out as the
devnet slows its blocks after the set-up. It came once in a run, long before the table's load begins.
