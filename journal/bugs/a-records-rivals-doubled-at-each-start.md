# A record's rivals doubled at each start

**Found by** the wallets' simulator, seed 170076420, which never ended and took 14 GiB.

**Cause.** A thief had ended a pending id several times behind a gap, so its record kept the other endings. Each start that still found the id in the file of orders joined the record with itself, and kept both lists.

**Fix.** A join keeps each rival once, which also shrinks a record that has grown.

**Cost.** None.

**Test.** `a_thiefs_endings_of_a_pending_id_take_no_more_room_with_each_start`, with a mutant.
