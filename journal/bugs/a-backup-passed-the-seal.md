# A backup that was copied over a journal passed its seal

**Found by** a model tester, on real processes. After `cp -a backup/. journal/`, a wallet whose member was down called a paid id `pending`.

**Cause.** The seal told a copy by its file's inode and birth time, and an overwrite keeps both.

**Fix.** The seal also names its file's change time, which no program can set. Writing it changes that time, so it is rounded to 0.1 s, and the seal is written again if the write fell into another tenth.

**Options.** Without a seal, every start would wait for a saved link, and a wallet that restarts in a stall could take no order. A seal in shared memory would be lost at each restart of a container, with the same result.

**Still open.** A file system that is rolled back to a snapshot, with no restart of the machine, takes the change time back too.

**Cost.** One `fstat` for each write of the seal. A `chown` or `chmod` of the journal counts as a restore.

**Test.** `a_seal_that_is_overwritten_with_its_backup_is_broken`.
