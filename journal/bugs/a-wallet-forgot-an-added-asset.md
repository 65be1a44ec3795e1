# A restarted wallet forgot an added asset

**Found by** model testers, on real processes. 12.50 EUR read as 1250 "of asset 1", and the resend of a paid order got 400. The same happened in a next head without that asset. After any amendment, a wallet with no ledger paid nothing.

**Cause.** Later manifests lived only in memory, a missing unit was made up, and an asset was judged before its id was looked up. The known keys proved an edition only if no ledger was configured.

**Fix.** The journal keeps the proven manifests, and earlier heads' units. The ledger's units fill in for a journal of 0.8.0. A report with no unit is `not_ready`. An unknown asset is a mistake only after the ledger or the own member has confirmed the manifest, and the id has been looked up. The known keys prove an edition that the own member shows, if the ledger does not answer. The file is written in the background, as losing it only makes the wallet wait.

**Cost.** A new file in the journal, `manifests`. An order with a wrong asset waits for the ledger.

**Test.** `a_restarted_wallet_that_reaches_nobody_knows_an_added_asset_and_denies_no_other`.
