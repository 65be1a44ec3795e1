# A revoked token paid, and an old request killed a new token

**Found by** model testers, on real processes. A member showed a restored wallet an old record of the book. The revoked token placed an order, which was paid after the wallet had learnt of the revocation. And a change of token that had got `not_ready` was linked at a later take-over.

**Cause.** A token was checked only when its order was taken, against a proof with no freshness. A change stayed pending with no caller.

**Fix.** An order keeps its token's id, on disk and in a hand-over, and is cancelled once the book has a newer one or one is pending. Its link follows the book's tip, so no member can hide that. After a start, customers are served only once a nonce is saved, also at a standby. A change is not signed again once its request has ended. The first try still paid, as the search missed a revocation that had been read in the same batch and was not written yet. Orders of 0.8.0 have no token, and go on.

**Cost.** The file of orders has version 3. Replacing a token cancels its pending orders. One more link in each run that serves a customer.

**Test.** `an_order_ends_with_its_token_also_after_a_restart`, `a_change_of_token_that_was_not_answered_replaces_no_later_token`.
