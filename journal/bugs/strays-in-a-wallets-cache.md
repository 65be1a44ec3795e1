# A stray folder aborted the wallet

**Found by** a model tester, who added `@eaDir` to each folder of a journal, as file servers do.

**Cause.** The store library panics on an entry that it does not expect.

**Fix.** Such entries are moved to `cache/strays`, so the cache is kept. Any other panic while it opens writes the note of damage, and the next start sets the cache aside.
Writing that note before each open would set a sound cache aside after a kill.

**Test.** `strays_in_the_cache_cost_nothing_and_what_the_store_cannot_open_is_set_aside`.
