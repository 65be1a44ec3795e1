# The last part was never stored, and stored parts were never checked

**Found by** a model tester, with a settled head's store, and with one flipped bit in an object's table.

**How it showed.** Hours after the settlement the store had no snapshot at all. The damaged object stayed damaged under a clean status.

**Cause.** A part's age was tested only when another round came. The audit compared names and sizes, reads fetched only blocks, and the scrub walked only the disk.

**Fix.** A part ends at the settlement, and in an idle head a minute after its hour is up, at the saved snapshot and with its certificate. A part
that ends by size now keeps its last certificate too. Stored parts are read whole, in turn. Both scrubs start at a random part, as a node that restarts often never
reached the end, and go at up to 16 MiB/s, as 1 MiB/s is less than a busy head adds.

**Cost.** A node reads its whole store once a day, or continuously above 1.4 TB. A provider may charge for that.

**Tests.** `history::ends::the_store_gets_the_last_snapshots_of_a_settled_head` and `history::gaps::damage_that_no_read_or_listing_meets_is_found_and_mended`
in `tests/processes`, and `ends::an_idle_heads_part_ends_after_an_hour_with_the_saved_snapshot_and_its_certificate` in `crates/store`.
