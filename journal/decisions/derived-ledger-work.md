# Deriving ledger work from each tip

## The problem

A member must get transactions onto a ledger that rolls back, drops what it erased, and has room for 300
transactions a block among 400 heads. A list of "transactions that I have sent" goes wrong at every
rollback and restart: several faults reported against Hydra are of that kind. So the guard is a function from
(ledger view, best certificate) to the transactions that should exist. That left four questions: who
sends, what to bid, how many pages to keep in flight, and which fuel to use.

## How it was measured

`cargo test -p headwater-guard --test guard scale -- --nocapture` runs 3,000 real guards in 400 scripted
heads against the real ledger core. It counts blocks and offers, and is deterministic, so each figure is
one run. Each alternative below is a change to a constant or a condition in `crates/guard/src`, named with it.

## What to bid

For 40 blocks, every head withdraws in every block and deposits in every fourth. Depositors pay the
least fee, 1, and give a deadline of 30 blocks.

| Policy | Deposits not absorbed, of 4,000 | Slowest absorb / withdrawal, blocks | Syncs | Fees | Dearest |
|---|---|---|---|---|---|
| Always outbid the crowd (`PATIENCE_BLOCKS` 0, no ceiling) | **3,300** | | 12,600 | 256,125 | 41 |
| Never outbid until a deadline (`PATIENCE_BLOCKS` 1000) | 0 | 4 / 3 | 8,450 | 8,450 | 1 |
| **Wait two blocks, then outbid** | 0 | 4 / 3 | 8,400 | 10,317 | 2 |

Outbidding at once is the obvious policy and the worst. The heads are the crowd, so they raise the price
by one with each block, fill every block with small Syncs, and lock out their own depositors. Waiting is
what batches the work.

Never outbidding is a little cheaper here, but a withdrawal has no deadline, so any lasting flood, or
the pages of other heads, would hold it up for as long as they last. We pay 22% more in fees to avoid that.

Bids once also doubled when all members had offered in vain while blocks had room, against a liar who held a head's one place for
a `Sync`. That only set the liar's price at one dispute fee a block. [The ledger has no such place now](rival-syncs.md).

## Who sends

Same run.

| Policy | Offers sent to the ledger | Result |
|---|---|---|
| Every member (`is_on_duty` always true) | 123,443 | the same blocks and fees |
| **Rota with takeover** | 16,450 | |

Duplicates lose in the queue for free, so the rota buys only a 7.5 times lighter load on the ledger. That
is why disputes have none: a mass close takes 4,400 offers in all, and no takeover delay eats the window.

The turn comes from the ledger's header, not from the height, so that it does not move to another member
while an offer is still queued. The wait belongs to the deposit or withdrawal, so a liar cannot reset it
by raising the header. With 15 of 16 members gone, a withdrawal lands within 3 blocks.

## Pages in flight

Thirty heads have 40 pages each, and the rest 2.

| Pages in flight for each member | Blocks, one member left in each head | Offers then | Offers with all members |
|---|---|---|---|
| Always 1 | 300, 300, 129, 66, then 29 a block, unfinished after 30 | | 13,413 |
| Start at 48, as far as fuel entries allow | 300 five times, 244, 25 | 4,082 | 31,807 |
| **Start at 1, double when a block takes all** | 300 five times, 241, 69 | 3,043 | 15,164 |

A page is 10 KB, so the doubling halves the traffic at the same speed. Inputs must be on the chain, so
each page in flight needs its own fuel entry. A `Fanout` splits its change for that, which costs no extra
transaction. The limit remains: one lone member of one huge head pays 48 pages a block, not 300.

## Disputes

| Case | Blocks until every member is paid |
|---|---|
| All 400 end cooperatively | 2 |
| All close at once, half stale | W + 3 |
| The same with one member left in each, with or without a flood just below the dispute fee | W + 3 |
| The same with rollbacks of 10, 8 and 10 blocks over closes, contests and payouts | W + 15 |

## The reserve

The reserve has to be a function of the view too, and must not move while a routine offer is queued, or
that offer spends it. "The oldest entries of a fitting size" has that property, as new entries are always
younger. A test withdraws under a dear flood for 3,000 blocks: working fuel runs dry, and the reserve is
whole at every block.

## Costs

Test build (`opt-level` 1), one AMD EPYC machine shared with other work, ext4.

| Call | Time |
|---|---|
| `offers`, for a new certificate that changes nothing | 26 ns |
| `offers`, at a new tip with nothing due | 1 microsecond |
| `has_reserve` | 0.4 microseconds |

The watchtower's write is on the path of every hold. Three runs of 2,000 certificates of 16 members:

| Way to store | p50, ms | p99, ms |
|---|---|---|
| New file, rename, sync the folder | 0.83 to 0.92 | 1.1 to 1.6 |
| **Overwrite one of two slots, `fdatasync`** | 0.13 to 0.18 | 0.24 to 0.34 |
| The whole request over loopback, with slots and the signature check | 0.98 to 1.15 | 1.5 to 1.7 |

## Who sends what, and for how much

| Work | Who | Bid |
|---|---|---|
| `Close`, `Contest`, `Settle` | every member and watchtower at once | the dispute fee |
| `Open` | every member at once | routine |
| `Sync`: absorb deposits, pay withdrawals | one member; 4 after a block that had room, then all | routine |
| `Sync`: replace a lower header that is not on the member's chain | every member and watchtower that sees it | routine |
| `Recover` a deposit that expired, or whose head closed | likewise | routine for a member's; the least fee for others' |
| `Fanout` | each member its share, then any unpaid page; 1 to 48 in flight | the least fee |

A routine bid is the least fee for two blocks. After that it outbids the crowd, up to a limit that grows
eightfold with each block. In the last 10 blocks before a deposit's deadline every member bids, up to
just below the dispute fee.

A certificate that the member had before the close, or has from its own disk, group or watchtower, is contested with at once. Those that others first
show afterwards get one contest, at mid-window. The fee for `Settle` is kept back from everything else. The one exception is a first contest with the member's own
certificate: fuel can be added later, but a stale close that wins is final.
