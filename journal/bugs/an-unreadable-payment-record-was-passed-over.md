# An unreadable payment record was passed over

**Found by** the developers, reading each place that turns an error into "not there".

**Cause.** Commands look through their journal for unfinished payments with no id, so that a change of key does not pay one again. A record that could not be read counted as finished.

**Fix.** Only a missing file does. A read error or damage fails the command, and names the file. A failed `stat` no longer makes a new admin token for the ledger, writes an archive's manifest, or hides a table's mark of damage.

**Tests.** `a_record_that_cannot_be_read_is_not_taken_for_finished`. `stored_files.rs` also makes each kind of file of five programs unreadable, short and old.
It found no wrong answer, and one panic: the table store, on a log that is a link. Its "unreadable" is a link to itself, so it shows errors of `open` and `stat`, and not of `read`.
