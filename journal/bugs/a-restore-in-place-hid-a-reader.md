# A restore in place hid a reader from the move

**Found by** a model tester, on real processes. A backup was put back as `rsync -a --delete` does, which removed the note of a reader. The move passed, and 500 that the reader had not seen came back as a `sweep`.

**Cause.** A restored journal was known by the inode and birth time of its folder `readers`. Such a restore keeps both.

**Fix.** After each change of its own, the wallet stamps the folder with its ctime. If that differs at a start, the journal counts as restored for good.

**Options.** A file's ctime would not do, as rsync leaves equal files alone. Announcing each change beforehand would survive any crash, but a backup from that moment would then pass.

**Cost.** One more sync for each new reader. A `chown` or `chmod` of the folder, or a crash between a change and its stamp, looks like a restore, so the next move needs `--credited`.

**Still open.** A file system's rollback brings the ctime back too, as it does for the journal's seal.

**Test.** `a_backup_that_is_restored_in_place_does_not_speak_for_readers`.
