# One failed read made a sound folder a copy

**Found by** a model tester, on real processes.

**How it showed.** One read of `origin` gave EIO at a start, while the peer was silent. The node never closed by itself, also after a restart.

**Cause.** Any error counted as a missing `origin`. The start then removed the file, and logged its doubt. Errors on `at-rest`, or on a segment's dates, were passed over too, which could hide a restore.

**Fix.** Only a missing or different file counts. An error is waited for: 10 s, and then for as long as the log cannot be read either. After that the folder counts as a copy, which is the safe side.
A start that waits for its log looks again at each try, as the operator may mend the disk with a backup.

**Test.** `errors_that_a_start_waits_out_do_not_make_its_folder_a_copy`.

**A gap in that fix.** A model tester restored a backup during the disk's own 10 s of retries, which lie below those tries. The start read the backup's log, looked no more, and closed without a saved payment.
It now also looks once the log has been read, before it writes. `a_restore_while_the_disk_retries_a_read_makes_the_folder_a_copy` failed first.
