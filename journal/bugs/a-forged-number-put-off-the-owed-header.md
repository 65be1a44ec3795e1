# A forged number put off the header that a new disk owes

**Found by** a model, reading the code.

**How it showed.** A joiner on an empty disk had a certificate of former keys with a very high number. It ran empty rounds toward that number, and put no header on the ledger meanwhile.

**Cause.** It worked out what it owes from its best certificate at the time, and that could only rise.

**Fix.** Once it has heard everyone and caught up, it owes no more than its true best calls for. Waiting with the record until then would not do, as a restart in between would forget the debt.

**Cost.** The log keeps the high number, so each restart of such a node costs 64 rounds and one routine fee.

**Tests.** `a_high_number_of_former_keys_does_not_put_off_the_header_that_a_new_disk_owes`, with the mutant `owe-a-forged-number`.
