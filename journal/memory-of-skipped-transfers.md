# Memory grows with skipped transfers (open)

**Found by** a model, reading the code, and then measured on a real node.

**How it shows.** A node keeps the id of every transfer that it answered `pending` and a round then skipped. A node that starts
on files with 1 million such ids has 52 MiB more memory of its own, and with 10 million 390 MiB more. The files, at about 250 bytes a
transfer, are never deleted. A transfer gets there only if it is taken in a stall and then fails, as a chain does whose first link loses to a rival.

**Cause.** `skipped/filed.rs` maps each id to its file, so that a look-up by id alone reads one file or none.

**Options, none built.** Indexing only the newest files makes each look-up of an unknown id read all the older lists, 8 bytes an id, which any reader could
repeat. Deleting old files turns final verdicts back into `unknown`. A filter for each file is smaller, but still grows.
The fix is a merged index on disk, as history has.

**Test.** `memory_does_not_grow_with_the_skipped_transfers_in_files`, which is expected to fail.
