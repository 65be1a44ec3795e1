# A fast clock stopped all changes of customers' tokens

**Found by** a model tester, on real processes. With the wallet's clock 15 s fast, each request for a token got `not_ready`, and the first had already ended the old token.

**Cause.** A change was dated by the wallet's clock, and waits until the head's has reached that date. It is given up after 10 s, and each retry took a later date.

**Fix.** A change is dated 1 ms after the newest time that the wallet knows of the head, of history that is gone, and of an earlier settlement. The wallet's own clock is only an upper bound. An early date is safe: it can only put a token in doubt sooner. Changes in one snapshot still keep their order, as one is signed only once the head's time has reached its date.

**Options.** The head's time itself would give two changes in a stall the same date, and random bits would decide which is the newer. A longer wait only moves the limit.

**Cost.** None in speed. The date may be half a second earlier than before, which matters only if history is pruned up to just there.

**Test.** `a_wallet_whose_clock_is_fast_replaces_a_token`.
