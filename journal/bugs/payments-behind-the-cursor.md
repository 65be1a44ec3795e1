# Payments came into the feed behind a reader's cursor

**Found by** a model tester, on real processes.

**How it showed.** A shop never got payments to a former address, in two cases. The address was put into `former` only after the shop had polled. Or it had been used again, and its last sweep came after the wallet's start with the next key. The webhook skipped those too.

**Cause.** A cursor noted only the listed addresses that had no sweep yet. The webhook moved a former address's place past that address's end in the feed, and the end can move.

**Fix.** Each cursor says how far its reader has had each address. If the feed now has more behind the cursor, the reader gets 409 and a cursor to read again from. The webhook's place stops at each address's end.

| Option | Verdict |
|---|---|
| Also note the unlisted addresses that were swept in | A stranger's sweep would send readers back, and it misses an end that moves. |
| One hash of all addresses and their ends | It cannot tell more from less, so dropping an old address would send readers back to their start. |

The first try had two faults. Posts lacked the new ending, and a wallet with a replaced key sent readers back before it refused them.
The second gave an item a different cursor for each reader. Now only `next` knows where its reader began, so an item's cursor may send a reader back to snapshot 0.

**Cost.** A cursor grows by up to 30 characters for each address. One of 0.6.0, or a snapshot number, says nothing, and is taken as it is.

**Tests.** `tests/processes/wallet/late_keys.rs`, and `crates/wallet/src/incoming/places.rs`.

## The 409 forgot an older hole

A model tester found this on real processes, after the fix above. With two addresses left out, the first 409 named a bare snapshot number. That dropped the other address's older mark, so its payments were never polled.
The 409 now names a whole cursor, with all the marks. Naming the least mark of any address would read more again, perhaps into history that is gone, and would still forget where the reader began.
It costs a longer message. Its test failed first, and is now `a_reader_that_catches_up_at_one_address_keeps_its_older_holes`.

## Replaced

The same tester found two more holes in this design. [a-place-for-each-address.md](a-place-for-each-address.md) has them, and the cursor that took its place.
