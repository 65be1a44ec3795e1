# A wallet under a heavy load

## The problem

Release 0.9.0 saved at most 47,000 orders a second from many sub-accounts, with waits of seconds, and a lone order behind 120,000 in batches took 0.9 to 4 s.
The aims were 80,000 a second from a million sub-accounts with a p99 of 150 ms in 1 GiB, and 100 ms for that lone order. `workloads/wallet-million.toml` and `wallet-backlog.toml` are those loads. [The store](the-wallets-store.md) has an entry of its own.

## The roofline

The links form one chain, so one thread makes them. At 80,000 a second it has 12.5 µs for an order, and a short queue needs it to take about 10.
What it cannot avoid is 21 blocks of SHA-256 for the split and the link, about 1 µs. All the rest is bookkeeping. Signing, JSON and HTTP take three times the engine's time, and spread over any number of cores.

## Figures

Each is one run in the `quick` profile, with 3 members and two wallets on 32 cores, and a clean audit. The million's phases were cut to between 6 and 12 s. The builds follow each other: *store* has only the new store, *lone* also the purses and all that a lone order needs, and *short* also the short path of an ending and the fetching ahead.

| Machine | Build | A million, offered 80,000/s: saved a second | Its p99, ms | MiB | A lone order's p99 behind its own account's backlog, ms | Behind 100,000 sub-accounts' |
|---|---|---|---|---|---|---|
| Zen 3, no AVX-512 | Before this work | | | | 1,669, 1,331 | 2,507, 2,406 |
| | Store | 29,000, 38,000 | Over 12,000 | 966, 981 | 1,722 | 3,191 |
| | Lone | 41,000 | 10,900 | 620 | 203, 134 | 175, 220 |
| | Short, on a host that withheld up to 3 cores | 33,000 | 9,000 | 601 | Spoilt | Spoilt |
| Zen 5, AVX-512 | Short | It kept up | 146, and 105 with a few payers far busier | 247 | 67 | 186 |

**So the million is met on a Zen 5, with nothing to spare, and missed by half on a Zen 3.** The engine's thread was 90% busy on the first, at 11 µs an order. On the second it took 23 µs before the short path, and no calm run has timed it since.
There the head itself is slower too: bare transfers had a median of 33 ms beside only 29,000 orders a second.

With [listings that pass no barrier](a-trades-steps.md#listings), a Zen 3 later saved 45,000, and 52,000 with a few payers far busier. The engine's thread was full. A fifth of it was `memmove`, from some twenty places, a tenth waking other threads, and 7% the hashing that it cannot avoid.
We then spared it one of three look-ups of each id, four allocations, and the freeing of each request. That was not timed on a quiet machine.

**A lone order behind many sub-accounts was missed on both,** until [the window](#the-window) changed.

| Change | Gain by itself |
|---|---|
| The store | Its threads take 5 µs an order, where a stress test had 20. No gain in rate, as the engine was the limit. |
| Purses that rest, transfers kept as bytes, and a smaller list of sub-accounts | 630 MiB to 205, at 15,000 orders a second. A twelfth of the engine's time or less. |
| All that a lone order needs | Waits that are 7 to 18 times shorter. The parts were not timed apart. |
| Fetching the next 64 orders' memory ahead | Three backlogs of 50,000 from sub-accounts took the engine 3.65 and 4.08 s, against 4.49 and 4.53. |
| The short path of an ending, purses by index, and unwritten rows that are hashed | From about 40,000 instructions an order to about 24,000, without hashing. From one account, 6.5 µs to 4.6 in one process. |
| Huge pages and 16 arenas for the allocator, on the Zen 3. Not kept | 36,000 to 43,000 a second. The arenas alone gave 33,000 to 37,000 on a noisy host. The setting is the whole program's, and [costs members memory](following-the-peak.md). |

**What stands in the way.** No function has over 5% of the engine's time, and the allocator and page faults have about a tenth. A backlog makes it worse, as each order has gone cold by its turn. So a slower core needs less work on that thread: callers' threads could build the task and its copy for the file of orders, and the cache's thread could encode the record. One signature for a run of links would not help, as the engine does not sign.
A last profile, on an Intel machine with AVX-512, had hashing and `memmove` at 9% each of that thread, and nothing else over 3%. So we changed no more.

## The engine's two halves

The engine was one object with 32 fields and 360 methods. A script worked out which fields each method reaches, also through its calls, and moved it: about 200 need only the book and are now the *reader's*, and 35 need only the *payer's* pending ids, purses and flights.
The rest need both, and stayed the engine's. Three calls from the reader into the payer became flags, which the engine heeds after each of the reader's steps. So the reader cannot name a purse or a flight.

Giving the payer's methods the reader as an argument would have left no methods to the engine, and added an argument to a hundred of them. The payer's invariants are checked after each poll in builds with debug assertions, and so in every seed.

## The short path

A payment is *plain* if it is no withdrawal, ends no offer, is of no whole batch, and its purse covers all that it owes. It is signed with none of the weighing of money.
Once it is saved, and if nothing puts its id in doubt, its record is made from its order, and its link is not decoded. That writes some rules a second time, so a test runs 300 seeds with and without it, and requires the same transfers, replies and cache.

## Purses

A purse took 2 KiB, so a wallet kept 110,000, and one with 300,000 kept listing them again. A split leaves one entry, so an idle purse is now put away in 80 bytes, and 1.1 million fit into 100 MiB.
They are in 317 tables, as one table of a million would stop the engine each time that it doubled. A purse with several entries stays whole, and is forgotten once 65,536 are awake. When another spender shows up, all that rest are forgotten, or each would cost a surprise.

## A lone order

It waited in six places.

| Where | Now |
|---|---|
| For one of four HTTP threads, each reading a batch of 10,000 | A long batch hands its thread's other work to another. |
| For the engine to take whole batches | They enter in slices of 512, behind all calls of up to 16 orders. A poll ends after 1,024 steps. |
| For room: its account had 65,536 pending, so it was `busy` | Lone orders have 8,192 more places. |
| In its purse's queue, or behind 120,000 purses' turns and listings | It goes ahead, if its purse covers all that it owes. So it changes no other order's fate. Such orders get at most half of the window. |
| For the file of orders, which was written afresh with the whole backlog each time that it doubled | That waits until seven in eight of its tasks have ended. Commits are compressed. |
| Behind 16,384 signed transfers | The window shrinks while they wait much longer than a few would. |

## The window

Bare transfers had a p99 of 100 ms beside a backlog, which we first took for a stall of the head. It was the wallet's own long queue. These are single runs of `wallet-backlog.toml` on the Zen 3. Each pair is the backlog from one account, and from 100,000 sub-accounts.

| The wait that the window allows | A lone order's p99, ms | A bare transfer's | The backlog takes, s |
|---|---|---|---|
| 1.5 times the head's own and 35 ms, as before | 164, 186 | 103, 113 | 1.3, 2.2 |
| The same, and it grows only to the size that would have taken that long | 175, 187 | 88, 96 | 1.4, 2.3 |
| So, with 1.25 times and 15 ms, and a quarter of the listings at once (two runs) | 97 and 105, 108 and 106 | 60 and 67, 62 and 61 | 2.4 and 1.7, 3.4 and 2.8 |
| **With 5 ms** | 85, 79 | 48, 40 | 2.3, 3.7 |

The second row gained nothing by itself. We kept it because the short queue needs it in the window's model, where the longest wait is else 58 ms in place of at most 35.

The short queue costs two fifths of the rate. That is a fair price for a payroll, and would sink a wallet that has to keep up with 50,000 a second. So it holds only for 5 s after a lone order has met a calm wallet. A load that lasts is never calm.
Going by the backlog's depth instead would have slowed a busy wallet just when it had to recover from a stall. The timed build had neither condition, which the workload meets.

The window's rule has a known weakness. If a head gets much faster during one unbroken backlog, the window stays as large as the slow head needed, since no transfer has few before it until the backlog ends. Emptying the window now and then would mend that, and would cost every heavy load a stall.

## Wrong guesses

- I took the engine for bound by memory, as the profile's top lines were misses of the cache. Fetching ahead then gained nothing that the benchmark in one process could show, and a seventh in a real wallet. Counting instructions with callgrind gave some 40,000 for an order, spread over a hundred small functions, a sixth of them in `memcpy`.
- I timed on a busy Zen 5 and expected a quiet Zen 3 to be no slower. There the engine took 1.7 times as long.
- The first workload for a large book offered 250,000 orders a second to find the limit. That timed the callers' retries after `busy`, so it now has backlogs that fit.
