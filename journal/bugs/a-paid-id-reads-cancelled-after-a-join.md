# A paid id reads `cancelled` after two books are joined

**Open.** No fix was tried.

**Found by** the lead, a model, in the last sweep of the wallets' simulator, after the product was frozen. It has not been shown on real processes.

**How it showed.** The accounts had two books, some history was gone, and a thief had keys. An id was paid in snapshot 22, and told as `saved`. Snapshot 23 ended it again, as `cancelled`. After the books were joined and a wallet had read them anew, it gave that second ending, which breaks W2.

In a second world, a thief had adopted and ended ids, and the head had settled. A command that did not list its book was asked with a date, and said that a paid id had failed for lack of money.

**Cause.** Not traced. [Rival endings](../decisions/endings-behind-a-gap.md) have no total order.

**Test.** `a_thiefs_cancellation_in_another_book_replaces_no_payment` runs seed 72053064, and `a_command_gives_no_later_failure_for_a_paid_id` seed 72102924. Both are expected to fail.
