# Rival Syncs

All `Sync`s of a head that absorbed nothing shared one place in the ledger's queue, which went to the higher fee. A routine bid stops
just below the dispute fee, so anyone with old certificates could hold that place for one dispute fee a block, in otherwise empty blocks.
In a test, 200 blocks passed without a withdrawal being paid. In the simulator, a lone node that had lost its disk could not publish the header
that it owed for 60 blocks, and a hidden header then undid 56 saved transfers.

The place was there for a reason: bids that exclude each other must not all take room, or 8,192 copies fill the queue for one fee.

| Option | Why not, or why |
|---|---|
| Bid higher | Tried before. It only sets the attacker's price. |
| The place goes to the higher number, as for disputes | A cheap higher one cancels a dear lower one unpaid. A `Sync` of one deposit also displaces one of 64. |
| Yield only to one that is as high, absorbs as much and bids more | The first plan. But the attacker copies the honest `Sync` at a fee of one more, and then replaces its copy by a payment from the same input. The same trick keeps out an `Open`, a `Recover` or a page. |
| The same, and lock a queued `Sync`'s inputs | A cheap `Sync` that is stuck in a flood would lock fuel that a dispute may need. |
| Keep the displaced one, as the first to be evicted | Dearer copies fill the queue for free, and evict it. |
| Include and charge every copy | 16 honest members would pay 16 times, and fill the blocks. |
| **No place. Run in order of fee, drop what has nothing left to do, but charge it if the queue turned anyone away** | Chosen. |

The rejected options were reasoned, not built. In order of fee, a lower header either runs before a higher one or has nothing left to
do, so no second sort is needed. An attacker now keeps work out only by paying for a whole block, as with any other transfer.

The cost is that honest copies take room in the queue, and pay when it is full. Members take turns at routine work, so copies are common
only for `Open`: 3,000 members against a queue of 8,192.

The guard had a smaller hole of the same kind. It aged only the oldest unpaid withdrawal, and a header's hash picks who is on duty. A liar
who had one withdrawal paid in each block, with a header that put itself on duty, slowed them all to one a block. Each now has its own age.
