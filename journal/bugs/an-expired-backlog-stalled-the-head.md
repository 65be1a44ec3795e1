# A backlog of expired `pending` transfers stalled the head

**Found by** a model tester, on real processes.

**How it showed.** A peer came back to 50,000 `pending` transfers, of which half had expired. Nothing was saved for another 20 s.

**Cause.** For each chunk that ended, the log searched all `pending` ones, and hashed each again. Every vote waits for the log.

**Fix.** The log keeps them by hash, which it works out once. They are stored as before.

**Cost.** One hash for each chunk that is logged or read back, and about 100 bytes of memory.

**Tests.** `a_large_backlog_ends_in_any_order`.
