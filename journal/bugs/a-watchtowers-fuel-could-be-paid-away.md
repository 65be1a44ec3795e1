# A watchtower's fuel could be paid away

**Found by** a model tester.

**How it showed.** `ledger pay` with an amount emptied a running watchtower's fuel key, which could then not contest. `deposit` did the like to any fuel key.

**Cause.** The command refuses a key that the ledger lists for a head, and the ledger knew keys only from manifests and joiners' pledges. `deposit` never asked.

**Fix.** A watchtower pledges its fuel key, with the request that a ledger of 0.10.0 takes already. The pledge ends with the edition after that of its best certificate. `deposit` asks as `ledger pay` does.

**What would not work.** A pledge until the settlement would lock a leaver's fuel for as long as the others go on. So would one that follows the ledger's edition, as a watchtower is not told whose it is.
Listing the key that a view names needs no signature, so anyone could then lock any key.

**Cost.** The fuel of a watchtower that is taken away waits for the next amendment, stay or settlement, as a member's does. A watchtower that is down at an amendment is not listed again until it is back.

**Tests.** `the_ledger_lists_a_watchtowers_fuel_key_until_its_firm_has_left` and `fuel_comes_back_only_once_its_head_has_settled_for_good`.
