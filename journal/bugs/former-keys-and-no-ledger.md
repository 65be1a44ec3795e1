# With no ledger, a wallet believed keys that had been replaced

**Found by** a model tester, on real processes. A copy of the head, run with a replaced key, paid a wallet that could not reach the ledger, and the webhook posted it.

**Cause.** The wallet asked the ledger for the manifest, and went on if there was no answer.

**Fix.** Rounds, receipts and headers from another firm's member count only if the ledger has shown a new block, and the manifest, within five block times. Old keys retire over 20 blocks after the announcement. A gateway that repeats one block renews nothing. What the firm's own member shows needs no such word. An account's record does not either, so that the wallet can sign: the real head refuses a link that follows a forged record.

A fixed time in seconds was rejected, as it is too long for fast ledgers and needlessly short for slow ones. A gateway that was already frozen when the wallet started is believed for five block times, as its answers carry no time.

**Cost.** Without an `own` member, orders read `pending` and feeds are `not_ready` from five blocks into an outage of the ledger. A service asks the ledger for its tip four times a second, and for the head once a block.

**Test.** `with_no_ledger_a_wallet_pays_but_believes_only_its_own_member`, `a_gateway_that_repeats_its_last_block_confirms_nothing`.
