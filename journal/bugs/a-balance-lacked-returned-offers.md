# A sub-account's balance lacked what the settlement gave back

**Found by** a model tester, on real processes.

**How it showed.** A customer had 100, and had reserved 60. After the settlement, `/v1/sub-accounts` said 40, and `/v1/balances` 100.

**Cause.** The coin's balance there and in the status was the member's `amount` alone.

**Fix.** It includes `returned`.

**Cost.** None.

**Test.** `the_settlement_ends_open_offers_and_returns_them_in_the_statement`.
