# A settlement made a wallet give up its order

**Found by** a model tester. The wallet had followed the whole head, but its entries were older than `keep_days`. Once the head settled, its pending order got `pruned`, and never `failed`.

**Cause.** No sweep can show entries unspent in a settled head, so it read every round since the oldest was made. Those were gone.

**Fix.** It remembers how far it has read on another firm's word, and reads only that again. [By default](../decisions/reading-every-round.md) that is nothing. The settled header has only owners' totals, and could not prove it.

**Test.** `a_settlement_fails_a_pending_order_whose_entries_are_older_than_history`.
