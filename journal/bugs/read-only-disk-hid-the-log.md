# A disk that could not be written hid the log

**Found by** a model tester, on real processes: once on a read-only mount, and once with every sync failing.

**How it showed.** The restarted node ran on an empty stand-in store with its exit kit, which lags by up to 10 s. A peer closed with an
older snapshot, the node did not contest, and it was paid nothing.

**Cause.** `RealDisk` opened every file for writing, even to read it, and synced the folder's parents before anything was read. Any error in
opening the store led to the stand-in, which knew nothing of the log.

**Fix.** A file that cannot be opened for writing is opened for reading, and its writes fail with the first error. A failed sync of the parents fails
the log's first append, not the start. Opening is tried four times. If it still fails, the stand-in gets its certificates and its decision to close from
`read_log_alone`, which touches no other file and passes over unreadable segments. `headwater exit` reads the log that way too.

Opening read-only always, and reopening at the first write, was rejected: a segment is renamed between the two.

**Tests.** `broken_disks::a_node_that_cannot_write_its_folder_has_the_certificate_of_its_log` and
`a_node_whose_folder_does_not_open_has_the_certificate_of_its_log`, in `tests/processes`. Failing syncs were only tried with `strace`.
