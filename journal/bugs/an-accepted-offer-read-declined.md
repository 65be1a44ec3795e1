# An accepted offer read `declined`

**Found by** a model tester, on real processes.

**How it showed.** For 30 EUR at a price of 100 EUR, the feed said `declined`, and books were 60 short.

**Cause.** Movements net a transfer's legs by asset. The wallet made no such offer, but accepted one.

**Fix.** It refuses that too.

**Options and wrong guesses.** Ending the id as `other_terms` was written first, but uses up an id for a caller's mistake.

**Cost.** A resend of such an order from 0.8.0 gets 400, and must be looked up by its id.

**Test.** `an_offer_that_no_wallet_would_make_can_be_declined_and_not_accepted`.
