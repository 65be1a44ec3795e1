# The ledger never read its old records

**Found by** a model, reading the code. It stood in the docs as a limit.

**Cause.** A start reads only the journal after the cache's snapshot. Damage before that showed once the cache was lost. The ledger then refused to start, and by then every backup might have the same damage.

**Fix.** A thread checks every durable record after each start and once a day. Damage is logged each minute, and named in the ledger's info. The ledger goes on, as stopping would stall every head for a fault that does no harm while the cache lasts. Checking at the start was rejected, because a start must not grow with the chain. Mending from the cache is not possible: it has final blocks, and the journal has calls.

**Cost.** The journal is read once a day, at up to 17 MB a second. A damaged length makes one step read further. Mending still takes a backup and an operator.

**Test.** `damage_in_an_old_record_is_found_while_the_cache_lasts`. The old code has no such field, so it was not run there.
