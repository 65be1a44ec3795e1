# A paid id reads `cancelled` after two books are joined

**Open.** No fix was tried.

**Found by** the lead, a model, in the last sweep of the wallets' simulator, after the product was frozen. It has not been shown on real processes.

**How it showed.** The accounts had two books, some history was gone, and a thief had keys. An id was paid in snapshot 22, and told as `saved`. Snapshot 23 ended it again, as `cancelled`. After the books were joined and a wallet had read them anew, it gave that second ending, which breaks W2.

**Cause.** Not traced. [Rival endings](../decisions/endings-behind-a-gap.md) have no total order.

**Test.** `a_thiefs_cancellation_in_another_book_replaces_no_payment` runs seed 72053064, and is expected to fail.
