# A fast clock stopped all changes of customers' tokens

**Open.** Set the clock right.

**Found by** a model tester, on real processes. With the wallet's clock 15 s fast, each request for a token got `not_ready`, and the first had already ended the old token.

**Cause.** A change was dated by the wallet's clock, and waits until the head's has reached that date. It is given up after 10 s, and each retry took a later date.

**Tried and undone.** A change was dated 1 ms after the newest time that the wallet knew of the head. Another model tester then paused a member for 4 s, and sent a `POST` and a later `DELETE`. Both got the same date, random bits decided which was the newer, and half of the revoked tokens worked. That is worse.

**Options.** Dating each change after the pending ones of its series is untried, and would not order those of two wallets. A longer wait only moves the limit.

**Test.** `a_wallet_whose_clock_is_fast_replaces_a_token` is expected to fail.
