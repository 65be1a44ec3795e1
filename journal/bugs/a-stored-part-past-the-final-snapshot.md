# A restored node could not settle from its store, after a settlement on an old kit

**Found by** a model tester, on real processes.

**How it showed.** The head settled on snapshot 57, and the store had 1 to 114. A node on an empty or old disk, with its peer off, took no part and stayed `closing`.

**Cause.** A part is tied to the member's chain by its last header. The part that has the final snapshot nearly always ends in an undone round, whose header such a node can never know. Older parts waited behind it.

**Fix.** The part is cut at the final snapshot, whose header the ledger's certificate gives, and kept as a shorter part. From there it goes as one that peers have filled in: it gets the certificate, is stored, and the long object becomes `*.unsaved`.

**Cost.** One more upload.

**Test.** `a_new_disk_takes_the_saved_rounds_of_a_stored_part_that_goes_past_the_final_snapshot`.
