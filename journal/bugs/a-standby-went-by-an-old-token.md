# A standby cancelled an order that its partner had with a new token

**Found by** a model tester, on real processes. A caller resent its order with a new token, as the docs say. When the old token was taken out, the standby cancelled its own copy, and handed that over.

**Cause.** Each wallet kept the last token that it had seen, and judged alone. A second hand-over could also put the old token back. And any token with no `accounts` could make an order outlast itself, by sending it as a customer's in `ordered_by`.

**Fix.** An order keeps all the tokens that have sent it, so two wallets' copies join in any order. It is wanted while one of them may pay. A wallet with a partner only holds an unwanted order back, and cancels it once it has asked the partner. A standby also asks ahead about all its pending orders, as the partner may be gone later. The token that hands a customer's order over stands behind it.

**Options.** Letting only the wallet that pays judge fails if that one has the old copy. A reply with the tokens' own hashes would let whoever asks hand orders over in their names, so it has aliases.

**What no wallet can know.** If the only wallet that got the resend dies before the other has met it, the other sees the same as after a theft of the token, and cancels.

**Cost.** 69 bytes for an order with one token, up from 33. A pair cancels up to a quarter of a second later, or 3 s if the partner hangs. One new path, `/v1/order-tokens`.

**Tests.** `removed_tokens.rs`, of which the first for a standby failed before. The simulator's `senders.rs`, with two mutants.
