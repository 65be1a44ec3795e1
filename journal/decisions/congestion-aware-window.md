# A contest window that stops under congestion

## The problem

A stale close wins if no contest reaches a block in time. All heads share 300 transactions a block, so whoever buys
that room for one window wins against every head at once. Outbidding is no answer: a member's fuel is finite, and the
flooder spreads its cost over all the heads that it robs.

## What was measured

`cargo run --release -p headwater-ledger --example mass_exit -- floods` at commit `f09cd06`, on the real core: 400 heads, 3,000 members, a
window of 60 blocks and a dispute fee D. All close at once, 200 of them stale. The flood starts right after the stale
closes. Honest members bid D at every block. The core is deterministic, so one run gives the figures.

The fixed window was the feature `fixed-window` at commit `c371e61`, since removed.

| Flood's fee | Flood's blocks | Its cost, in D | Stale wins, fixed | Stale wins, aware | Block that pays the last member, both |
|---|---|---|---|---|---|
| none | 0 | 0 | 0 | 0 | 63 |
| D - 1 | 120 | 17,898 by the end of the exit | 0 | 0 | 63 |
| D | 30 | 9,000 | 0 | 0 | 93 |
| D | 59 | 17,700 | 0 | 0 | 122 |
| D | 60 | 18,000 | **200** | 0 | 123 |
| 2 D | 120 | 72,000 | **200** | 0 | 183 |

The fixed window has a cliff: one more block of flood takes it from no theft to all 200 heads, at 90 D a head.

The aware window was expected to cost time under a short flood, and here it cost none. The 100 honest closes that did
not fit into the first block wait out the flood under either rule, and they set the last block. A head already closed
when a short flood starts does wait longer: one block for each block of flood.

## The choice

The aware window. A flood delays the exit by its own length, and takes nothing.

## Two cheap ways to stop the clock, found afterwards

Stopping the clock should cost a block of dispute fees. The first queue had three rules for that: inputs are on the
chain, a replacement outbids the sum of what it displaces, and a head has one place for a dispute, which goes to the
higher number. The third must ignore fees, or a liar's dear stale close would keep out the honest one. But that lets a
flooder take a bid back, and a full queue stops windows before anything is paid.

Both attacks below worked on the queue as it was at commit `dc30430`, with a queue of 8 and blocks of 4. Each is now a
test in `crates/ledger/tests/rules/congestion.rs`.

| Attack | Result | Rule added |
|---|---|---|
| Open heads of one's own with a dispute fee of 1. Fill the queue with their closes at 100 D, then replace each by a higher number at fee 1. | The block did not count, though the flooder's bids were down to 1. | A full queue ranks a dispute by its head's dispute fee, the part that cannot be taken back. |
| Fill the queue with payments at 2 D. Outbid them all with one dispute that takes their inputs, then replace that by a higher number at D. | The block did not count, for one D in all. | A dispute only suspends what it outbids. They bid again if it is displaced. |

Neither could let a stale snapshot win. Both could have held up every exit for little money.

Two other cures were considered and not built. A dispute could inherit the sum that its predecessor outbid, but then a
liar could raise the honest contest's price. Or a head could queue several disputes, but headers that are each valid
can void each other, which is again a bid taken back.

A third way was closed from the start: a `Close` voids its head's queued `Sync`s, so disputes run last in a block.

## What came of it

A third way was then found, and the rule was replaced: see [paid-window.md](paid-window.md).
