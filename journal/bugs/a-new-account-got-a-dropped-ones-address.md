# A new account got the address of a dropped one

**Found by** a model tester, on real processes.

**How it showed.** `shop` was left out of the file. Later a new key of the same owner was listed as `shop`. The status gave the old address, and each order got `not_ready`.

**Cause.** The journal keeps an address by its table's name, so that it outlasts a change of key. Nothing compared the key.

**Fix.** The journal marks an address that a start has left out. Its name leads to it again only with its first key, or with the key that the head has for it. Otherwise the start fails, and names both addresses.

**Not chosen.** Making a new address would be wrong for an account whose `rekey` is still to come. For that reason, a table whose key changes between two starts keeps its address.

**Test.** `a_new_account_does_not_get_the_address_of_a_dropped_one_with_its_name`.
