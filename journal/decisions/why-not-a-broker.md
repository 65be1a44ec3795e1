# Why nitrolite's design does not scale

## The problem

nitrolite (Kyrylog/nitrolite at 87bb417) is the nearest thing to a ready-made answer: firms open
two-party channels to one server, and trade with each other through that server's database. We had
to decide whether to repair that shape or leave it.

## What we knew

We did not run nitrolite. The figures are from an earlier trial, not kept here, which replayed
its schema and the SQL of one update on PostgreSQL 15 (12 cores, fsync on, 64 closed-loop clients, one
short run each). They leave out the server itself, so they flatter it.

| Its ledger table | Even traffic, updates/s | Skewed (Zipf 1.1), updates/s | Skewed p99 |
|---|---|---|---|
| As shipped, almost empty | 1,520 | 1,383 | 266 ms |
| As shipped, 2 million rows | 13 | 12 | 6.8 s |
| With indexes | 1,584 | 86 | 2.1 s |
| With stored balances and a lock | 5,317 | 1,759 | 490 ms |

## The obvious guess is wrong

"One database is the bottleneck" is what the architecture diagram suggests. The collapse to 13/s has a
duller cause: each update sums an account's whole history four times, with no index. That is an
afternoon's repair.

## What a repair leaves

1. **A cost for each update that batching cannot share.** The repaired version takes a row lock and commits
   twice for each update, so a hot account serialises on the disk. That is the last row: 1,759/s, a
   tenth of the rate we need, at fifty times the latency. Headwater syncs twice for each *round*,
   however many transfers it holds, and has no locks because one thread runs them in an agreed order.
2. **Trust.** A session among several firms exists only as rows that the broker keeps. No firm can take
   it to the main ledger alone, so no tuning could give us P5.
3. **Gaps that are the hard part anyway.** It has no handling of rollbacks and no watcher for stale
   closes, and in the replay two requests at once overdrew a balance 99 times in 100.

## Decision

Leave it. Every member holds the whole state, checks everything and can exit alone. We kept two
lessons: keep balances instead of deriving them, and measure on skewed traffic, where the indexed
version lost a factor of 18 that even traffic hid.
