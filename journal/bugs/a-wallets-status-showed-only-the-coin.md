# A wallet's status, metrics and list of sub-accounts showed only the coin

**Found by** a model tester, reading the code. An account that held only euros looked empty.

**Cause.** They are older than assets, and only `/v1/balances` had learnt of those.

**Fix.** Each account and sub-account has `assets`, and the metrics have `asset_balance`. `available` is still the coin, so no older program takes bonds for coins.

**Cost.** One request to a member for each address and other asset, within the same time limit. A head that has only the coin pays nothing.

**Test.** `a_wallets_status_metrics_and_sub_accounts_show_every_asset`.
