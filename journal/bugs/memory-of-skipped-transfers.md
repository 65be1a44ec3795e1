# Memory grew with skipped transfers

**Found by** a model, reading the code, and then measured on a real node.

**How it showed.** A node kept the id of every transfer that it answered `pending` and a round then skipped. One that started
on files with 1 million such ids had 52 MiB more memory of its own, and with 10 million 390 MiB more.

**Cause.** `skipped/filed.rs` mapped each id to its file in memory, so that a look-up by id alone read one file or none.

**Fix.** That map is on the disk, in sorted runs like those of history's index. Upkeep indexes new files, and merges runs of like size. A file that no run covers,
as after an upgrade or damage, is searched by its own list. Memory has only the ids of the four newest files, which is all that the log's thread asks about.

| Option | Verdict |
|---|---|
| Index only the newest files | Each look-up of an unknown id reads all the older lists, which any reader could repeat. |
| Delete old files | Final verdicts turn back into `unknown`. |
| A filter for each file | Smaller, but it still grows. |

**Cost.** Once a node has such files, a look-up by id reads a page or two of each run. The files take about 250 bytes a transfer.

**Later.** They were never deleted, so they grew without bound even under `keep_days`. They now go at that age, like the history whose verdicts they complete, and a run of the index goes with its last file.
With no limit they stay for good, as history does. A mate that still has them sends them again on a new link.

**Test.** `memory_does_not_grow_with_the_skipped_transfers_in_files`.
