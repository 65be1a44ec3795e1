# A conflict confirmed a thief's copy

**Found by** the wallets' simulator, in about one of 25,000 besieged worlds.

**How it showed.** A cancelled id read `saved` at a wallet whose history had turned up again, and that had never said so before.

**Cause.** Behind a gap, a payment of the caller's very order is confirmed for good. That was done before the accounts were compared, so also for a request that was then refused as another order.

**Fix.** The journal keeps nothing from a request that gets a conflict.

**Not chosen.** Confirming only for the same account. A pending order that another wallet pays from another account is told `saved`, and that must stay.

**Cost.** An unconfirmed ending is judged twice, if it has rivals or the wallet has a gap.

**Test.** `a_request_that_is_in_conflict_confirms_no_copy`, which fails without the rule.
