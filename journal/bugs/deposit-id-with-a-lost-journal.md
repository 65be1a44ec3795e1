# `deposit --id` paid twice if its journal was lost

**Found by** a model reading the manual, which admitted it.

**How it showed.** The same command with an empty journal made a second deposit.

**Cause.** A payment's id is in the head's history. A deposit's was only in the journal.

**Fix.** A deposit with an id carries one more witness, by a key derived from the head, the address and the id. The ledger lists an address's deposits by that key, be they made, queued or returning from a rollback. A run that finds nothing in its journal asks there.

A reference on the change would miss deposits of a whole balance, and reading all blocks takes too long. Anyone who guesses the id can make that witness, so only deposits that the address itself signed count.

**What stays:** deposits of earlier releases; a prepared one that is not sent yet; and one that the queue has evicted, though a rerun picks the same entries unless the balance has changed. **Cost:** 96 bytes, and the ledger must be upgraded first.

**Test.** `a_deposits_id_outlives_its_journal`.
