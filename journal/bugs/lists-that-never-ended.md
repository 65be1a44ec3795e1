# Lists that never ended

Found by a model reviewer, by reading, and then shown on real processes.

**How it showed.** A store's gateway that ignored the continuation token gave the first page for ever, and took the node's memory. So did one page with no end.

**Cause.** Each call had a time-out, but nothing bounded a list of calls. The S3 client was also the only one that read a body with no limit, both in our listing and in the library's errors.

**The other clients.** Those of members, the ledger, watchtowers, partners and webhooks already bounded each reply in bytes and time. But lists of offers, entries, accounts and a wallet's ids, the ledger's entries, and the rest of a long block all followed any cursor.

**Fix.** One type, `Pages`, ends a list that leads back to an earlier page, or passes two million items, 20,000 pages or an hour. A listing of the store may also take only 128 MiB, as its names can be long.
The Python and TypeScript lists give out each page before they ask for the next, so they only refuse a circle. Feeds have no end by design, and keep nothing.

**Cost.** An address with over two million entries on the ledger cannot be listed whole.

**Tests.** `a_listing_that_never_ends_is_a_trouble`, `an_error_that_never_ends_is_not_read_to_its_end` and `no_list_goes_on_for_ever`.
