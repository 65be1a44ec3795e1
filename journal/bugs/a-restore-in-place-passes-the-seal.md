# A restore in place passes the seal

Found by a model tester, on real processes.

**How it showed.** A backup was copied over the journal's own files. With its member down, the wallet called an id `pending` that it had reported `saved`. It was still paid once.

**Cause.** The seal tells a restore by its file's inode and birth time, which an overwrite keeps.

**Options.** None was built. The file's time of change would show an overwrite, but each write of the seal moves that too, and a file system's snapshot restores it. Calling nothing `pending` after any start, until a nonce is saved, would cover all. A wallet that restarts in an outage would then take no orders.

**Test.** `a_seal_that_is_overwritten_with_its_backup_is_broken`, which is expected to fail.

**Later.** [It is fixed](a-restore-in-place-hid-a-reader.md).
