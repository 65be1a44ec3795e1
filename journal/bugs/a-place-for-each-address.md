# The feed skipped what an address took in before the cursor met it

**Found by** a model tester, on real processes. 0.6.0 has it too.

**How it showed.** Customers paid the new key's address before the wallet had that key. A reader of `/v1/incoming` never got those payments, and no error.
The same went for a former address that was listed late, while its sweep was ahead of the cursor. Also, an item's cursor could be sent back to snapshot 0, and then got 410.

**Cause.** A reader had one place for all addresses, with [marks for what it lacked](payments-behind-the-cursor.md). An address with no mark that went on past the cursor was taken for one that had got nothing before.

**Fix.** A cursor has a place for each address, and one for where its reader began. An address that it has not met is read from there. The webhook, which had a place for each already, reads through the same type.

| Option | Verdict |
|---|---|
| Send back every reader that meets a new address | Each change of key would be a reread, with every payment twice. |
| Look up each address's first payment, and send back only then | It needs the same read of history, and still gives the other addresses' payments twice. |
| Never answer 409 | A former address may have been another account's, and its payments credited there. So that case keeps its 409, but only when there is such a payment. |
| Keep an item's cursor the same for all readers | It cannot then say where one began, which was the second bug. |

**Cost.** After a change of key, the new address is read from where the reader began. If that history is gone, the reader gets 410, unless `since` or the journal shows that the key is newer. The error names a cursor to go on with.
Items can come out of order across addresses. A cursor of 0.6.0, or a snapshot number, is a reader that begins there, so what a new address took in before that is not given.

**Tests.** `tests/processes/wallet/places.rs`: all four failed first. They replace two expected failures that worked on cursors alone.
In `late_keys.rs`, the test of a reused address now expects its payments with no 409 first, and failed first too.
The clients' webhook tests held that a post equals the polled item, cursor and all, which this design gives up. They now compare the rest and the cursor's place, and read on from the post's cursor.

## A regression: a long read never ended

A model tester found it, on real processes. With no `since`, the new address's read could take over five minutes. The route refused each such page, and so threw away what it had read: the reader was stuck for good.
Any cursor that was far behind had the same fault. The refusal is gone, and an empty page moves the cursor. New payments still wait until that read ends, which `since` or `own` shortens.
`a_reader_that_is_far_behind_keeps_what_each_page_has_read` failed first.
