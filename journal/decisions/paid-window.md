# A window that trusts only what was paid

## The problem

The [congestion-aware window](congestion-aware-window.md) stopped for *bids*: a block did not count if a valid bid of
the dispute fee D had been left out, refused or evicted. Two ways to take such bids back had been patched. A review of
`f09cd06` found a third:

1. Fill the queue at D + 1. That evicts every contest, and marks the block as crowded.
2. Merge those bids, and suspend the merged ones with a dear `Settle` of an empty head of one's own.
3. Void that `Settle` with a `Sync` of a higher header, at a fee of 1. It runs first.

The block held one transaction, and every window stood still. The earlier entry said that such a jam "takes nothing".
That was wrong. A rollback's replacement blocks count, so five ordinary rollbacks ran the window out while no contest
could land: the thief got 1,000,000,000 and the honest member 0, for fees of 60.

So there were two faults. Stopping the clock was free, and even a flood that is paid for could steal with the help of
rollbacks.

## Options

| Option | Verdict |
|---|---|
| Patch the third way | Not built. Any rule that reads bids is as weak as the cheapest way to cancel one, and three had been missed. |
| Stop only for a block that is full, and whose room all **paid** D | Chosen. Fees are burnt, so nothing can be taken back. |
| Do not count replacement blocks | Not built. On a real ledger a block does not know that it replaced another. |
| End only after K + 3 counted blocks in a row | Chosen. |

The first rule alone would be worse than the old one: evicting a contest would still be free, and the block would now
count. So a head's dispute takes no room in the queue. And a dispute that turns void gives up its room in the block,
and releases what it suspended. The jam above now pays for every bid that it merged.

Why K + 3: a rollback of K blocks puts in up to K + 1. The member may miss the first mined block after it, and needs
one more. The run must lie in the second half, so that the member need not be there for the first.

## What was measured

`cargo run --release -p headwater-ledger --example mass_exit -- floods`: the real core, 400 heads, blocks of 300 and
W = 60. All close at once, 200 of them stale, and the flood starts right after those. It is deterministic. The old rule
stays in the code as `Rules::V1`, as journals replay under it.

| Outsiders | Stale wins, old | New | Last member paid in block, old | New | Fees on the final chain, in D, old | New |
|---|---|---|---|---|---|---|
| None | 0 | 0 | 63 | 64 | 0 | 0 |
| D - 1, for 120 blocks | 0 | 0 | 63 | 64 | 17,898 | 18,198 |
| D, for 30 | 0 | 0 | 93 | 94 | 9,000 | 9,000 |
| 2 D, for 120 | 0 | 0 | 183 | 184 | 72,000 | 72,000 |
| The same, with a rollback of 10 in every 13 | **200** | 0 | 183 | 184 | 18,000 | 18,000 |
| D, one block in 14, for 240 | 0 | 0 | 68 | 69 | 1,500 | 1,500 |
| D, one block in 13, for 240 | 0 | 0 | 69 | **251** | 1,800 | 5,700 |

## What it costs in P5's bound

- One block in a mass exit. A block that honest disputes fill exactly used to count, and no longer does.
- A bought block used to delay by 1, and can now delay by K + 3 = 13. The last row shows it: buying one block in 13
  holds every exit up for as long as it goes on. That is B x D / 13 a block, or 23 D here, against a nominal 300 D
  before. The real price before was 1.

The bound is now W + 3H/B + 2 blocks, plus up to 13 for each block that outsiders buy and 11 for each rollback.

## How it is held

`crates/ledger/tests/rules/window.rs` generates bidders from four moves: pay, merge, dispute and void. After every
block it requires that the best dispute landed or the block did not count, that a block which did not count was paid
for in full, and that no room was wasted. The same generator breaks `Rules::V1`. A second property generates floods and
rollbacks, and fails if the run is not required. The simulator has the same bidder, and allows a delay only for the
blocks that outsiders bought and the runs that those broke.

One expectation was wrong. A test of the upgrade assumed that a window with one block left would end after the next
counted block. But two bought blocks came first, and its run had not been completed under the old rule, so it had 13
to go again. That is the safe side, and it stayed.

## Fuel: one exception to "never spend the fee for `Settle`"

Liars who hid certificates could show one a block, and the guard contested with each until it could not settle. Now
what others first show after the close gets one contest at mid-window, and the last fee is kept. A member also stops
passing such certificates to its watchtower, which would have contested with each and handed it back as the member's own.

Taken literally, the rule loses money. A watchtower that has exactly D when a stale close comes would watch the window
run out, and then pay to settle the theft. A `Settle` has no deadline and anyone can send it, but a `Contest` has one. So
the last fee may go to a first contest with the owner's own certificate, and to nothing else.

## False disputes

Disputes were checked in one line that anyone could fill for free, while blocks went on. A watchtower gave up on an offer
after 5 s, which took it out of the line. The time until a true dispute was answered, with 4,000 connections each
repeating a false one of 100 witnesses, on a ledger with 4 cores of a busy machine, in three runs:

| What is false | `f09cd06` | Now |
|---|---|---|
| The first witness | 5.6 to 7.0 s | 0.9 to 1.3 s |
| The certificate | 7.4 to 9.6 s | 8 to 19 ms |

Three things changed. A dispute first shows one signature of a key with money on the ledger, which gives the first row.
Each such key has one turn at a time, which gives the second. Keys are cheap, 300 for one fee, so neither is a guarantee.
That comes from the third: a block waits for the disputes that came before it, even if their senders have left.

Ranking disputes by fee or by a key's wealth was considered, and not built. A false dispute pays nothing, and wealth
moves to a new key for one fee. Whoever can take all 30,000 connections still shuts everyone out, as on any server.

## The queue's rules

| Rule | The loser is told |
|---|---|
| Inputs must be on the chain, so a transaction cannot spend a queued one's change. | `Invalid(InputMissing)` |
| A transaction must outbid the sum of those with which it shares an input. | `Outbid` |
| A head has one place for a dispute. It goes to the higher number, and then to the higher fee. | `DisputeQueued` |
| Only a better dispute of the same head may take a queued dispute's inputs. | `InputInDispute` |
| A full queue evicts its lowest bid for a higher one. | `QueueFull` |

- Any number of payers may offer the same `Open`, `Sync`, `Recover` or `Fanout`. Each takes room in the queue, and they run in order of fee.
  So a `Sync` yields only to dearer ones that have done all of its work, and a head's headers land in rising order. It passes over
  deposits that an earlier one in its block has absorbed, or has left no room for.
- One that has nothing left to do is dropped, and pays nothing. But if the queue has turned a bid away since the last block, it is
  included with `is_void` and pays its fee, so that copies cannot fill the queue for free.
- Disputes run last in their block. If an earlier transaction voids one, its room goes to the next bid.
- A dispute that outbids other transactions for its inputs suspends them. They bid again as soon as it is displaced
  or void.
- Offering the same transaction again keeps its place.

A dispute never gets 429. It first shows one true signature, of the key that spends its first input. Each such key has
one turn at a time at the full check, which goes on if the sender hangs up. A block waits for the disputes that came before it was due.
