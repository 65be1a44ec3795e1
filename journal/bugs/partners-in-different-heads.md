# A partner in another head

**Found by** a model tester, on real processes, in three ways.

| How it showed | Cause |
|---|---|
| A wallet of an ended head handed a pending order to its partner in the next head, which paid it. The id had been `failed`. | The partner's `head` was never read, and the order named none. |
| A wallet in the next head copied its partner's webhook cursor, and skipped posts. | The same. |
| A standby kept an order `pending` after the settlement, which is what kept the first one alive. | No memo records `head_settled`, and only a wallet that has taken over can conclude it. |

**Fix.** A partner in another head counts as absent. Every request to a partner has a `headwater-head` header, as it can move between its status and the next request.
A query parameter was the first idea, but 0.6.0 refuses unknown ones, and a pair is upgraded one at a time. The payee is named too, which a partner of 0.6.0 checks.
Once the head has settled there is nothing to compete for, so a standby, and a wallet that was replaced, take over and end their own orders.

**Tests.** `tests/processes/wallet/hand_overs.rs`, and `a_wallet_that_was_replaced_ends_its_orders_once_the_head_has_settled` in the simulator.
