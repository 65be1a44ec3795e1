# A backup that was copied over a journal passed its seal

**Found by** a model tester, on real processes. After `cp -a backup/. journal/`, a wallet whose member was down called a paid id `pending`.

**Cause.** The seal told a copy by its file's inode and birth time, and an overwrite keeps both.

**Fix.** The seal also names its file's change time, which no program can set. Writing it changes that time, so it is rounded to 0.1 s, and the seal is written again if the write fell into another tenth.

**Options.** Without a seal, every start would wait for a saved link, and a wallet that restarts in a stall could take no order. A seal in shared memory would be lost at each restart of a container, with the same result.

**A second fix.** A file system's rollback takes the change time back too, and nothing on that disk can show it. So the seal is now in shared memory after all, and the rounded times are gone. A container's restart, or a new path, now counts like a machine's restart: the wallet says `not_ready` until it has caught up. That costs time in a stall, where the old seal could give a wrong answer.

**Cost.** With no writable `/dev/shm`, every start counts as a restore.

**Tests.** Those in `journal/seal.rs`. The one that moves a folder back was expected to fail.
