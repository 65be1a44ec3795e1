# With no ledger, a wallet believed keys that had been replaced

**Found by** a model tester, on real processes. A copy of the head, run with a replaced key, paid a wallet that could not reach the ledger, and the webhook posted it.

**Cause.** The wallet asked the ledger for the manifest, and went on if there was no answer.

**Fix.** Rounds, receipts and headers from another firm's member count only if the ledger has shown a new block, and the manifest, within five block times. Old keys retire over 20 blocks after the announcement. A gateway that repeats one block renews nothing. What the firm's own member shows needs no such word. An account's record does not either, so that the wallet can sign: the real head refuses a link that follows a forged record.

A fixed time in seconds was rejected, as it is too long for fast ledgers and needlessly short for slow ones. A model tester broke the first try twice, on real processes. A process took its first answer for a new block, so a stuck gateway confirmed each start: that block's own time now counts. And the known keys could prove a forged amendment during an outage, which the journal then kept: with a ledger given, they now prove one only at the own member. A gateway that moved but lagged [still confirmed old keys](a-lagging-gateway-confirmed-old-keys.md).

**Cost.** Without an `own` member, orders read `pending` and feeds are `not_ready` from five blocks into an outage of the ledger. A service asks the ledger for its tip four times a second, and for the head once a block.

**Test.** `with_no_ledger_a_wallet_pays_but_believes_only_its_own_member`, `a_block_confirms_nothing_once_it_is_old_by_the_ledgers_word_or_by_either_clock`, `while_its_ledger_is_away_a_wallet_takes_no_amendment_from_another_firm`.
