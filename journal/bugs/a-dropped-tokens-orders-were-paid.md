# The orders of a token that the wallet refused were paid

**Found by** a model tester, on real processes. A wallet restarted before its node, and the firm took a customer's token away. The token got 401 from then on. When the node was back, its 64 waiting withdrawals were all paid.

**Cause.** Logins went by a mark in the list of sub-accounts. The engine went only by changes in the book or on their way, and a change is given up with its request. A wallet that was catching up had cancelled nothing by then.

**Fix.** Setting that mark, here or by the partner's copy, cancels the token's pending orders at once and durably, and any that are handed over later in that run.

**Cost.** 24 bytes for each dropped token.

**Left.** The mark and the cancellations are two writes. A crash between them leaves the orders pending, and the caller with no reply.

**Test.** `an_order_ends_once_the_wallet_refuses_its_token_although_the_book_has_no_change`, with a mutant, and `a_customers_order_ends_with_a_token_that_was_taken_away_while_the_head_was_down`.
