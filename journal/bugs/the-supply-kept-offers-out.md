# Reading the supply kept offers out of the ledger

**Found by** a model tester, on real processes. With 3 million entries, four callers of `/v1/supply` cut the ledger's offers from thousands a second to nine. That route needs no token.

## Cause

It added up every entry, deposit, head and recent block, under the lock that each offer needs.

## Fix

The one function that replaces a record keeps running totals, and a start counts them once, so the snapshot's layout is the same.
An audit that read those totals would only check them against themselves. So the tests and the simulator count the state, and require the two to agree.

**Cost:** an addition for each entry that is written.

**Test:** `the_supply_is_given_without_reading_an_entry`.
