# The ledger's replies had no size limit

**Found by** a model developer, reading the code.

**How it showed.** A URL that sent 64 MiB of spaces was read to its end. An endless reply from one bad URL would have ended a node, a watchtower or `exit` that had a good one too.

**Cause.** The ledger's client was left out when [the others got limits](one-huge-reply-ended-exit.md).

**Fix.** A reply may have 32 MiB, several times the longest view. A page of blocks may have 1 GiB, as it ends with a whole block. No guard reads blocks.
**Cost:** a ledger set to over 10,000 transactions a block could, with the largest ones, make a page that cannot be read.

**Test.** `a_reply_that_no_ledger_would_give_is_not_read_to_its_end`.
