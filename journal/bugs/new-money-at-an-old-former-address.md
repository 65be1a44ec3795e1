# New money at an earlier head's former address was never credited

**Found by** a model tester, on real processes. After a move, a payer sent 500 to a sub-account of an address that had become former in the old head. The firm paid that on, and the feed called it a `sweep`.

**Cause.** Such an address has no feed in the new head. That was treated as a feed whose end is unknown, from which everything counts as credited.

**Fix.** For telling new money from old, its feed ends at snapshot 0. What a move's carrier has brought there counts as credited, which no test covers.

**Cost.** The first sweep from it reads that address's history in the new head.

**Test.** `new_money_is_received_from_an_address_that_was_former_before_the_move`.
