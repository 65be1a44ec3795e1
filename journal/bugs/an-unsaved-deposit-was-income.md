# A deposit of a round that was never saved was posted as income

**Found by** a model tester, on real processes. A member kept the certificate of the round that credited its own deposit, and served that round to a wallet. The webhook posted 1,000,000, and the settlement then refunded it.

**Cause.** The feed proved only transfers saved. A comment said that a deposit is paid out either way, but that goes to the refund address, which the depositor chooses.

**Fix.** A page ends at the last snapshot that holds, a later certificate or the settlement prove saved, so no cursor passes another either. A deposit has no receipt, so the proof of an account's record serves. In a stall there is none, and the page is cut short.

**Cost.** A page whose last round has no transfer of the account's may take one more request. At first each account made its own, and 32 webhooks no longer kept up, so they now share one.

**Test.** `a_deposit_is_income_only_once_its_round_is_proven_saved`.
