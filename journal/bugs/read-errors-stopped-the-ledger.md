# Any read error stopped the ledger, and few were mended

**Found by** two model testers, on real processes.

| What happened | Cause | Now |
|---|---|---|
| A bad sector in the cache stopped the ledger after every start. | Each error stopped it, but only a bad checksum made a start rebuild. | The place is read again, and a second `EIO` is damage. |
| At its limit on connections, a read of old blocks ended it. | The store kept up to 900 files open, and the listener left it 64. | The store keeps 64, which the listener leaves free as well. Such an error fails one request. |
| After a flipped bit, merging died, and a core spun for good. | Nothing asked whether the store's workers lived. | The ledger asks four times a second, and counts their end as damage. |

An error is survived only inside `look_up`, around a query that changes nothing. Anywhere else the ledger may have acted on "not found", so it still stops.

**Cost:** 64 fewer connections under a low `ulimit`.

**Tests:** those in `ledger-net/src/tables.rs`.
