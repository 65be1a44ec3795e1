# A watchtower did not start on a full disk

**Found by** a model tester, on real processes.

**How it showed.** It exited with "No space left on device", though its vault was whole. A stale close won.

**Cause.** Each start writes the vault to a new file, as after a failed sync the page cache may show what the disk lacks. That write came before the guard.

**Fix.** A start only reads, and guards with what it finds. The new vault is written in the background, and again until that works, so a hung write delays no contest either.
Until then the watchtower is not ready, and ends its member's connection with no reply. It also guards with a certificate as soon as that is verified, before it is written.

Replying with an obstacle was the other option. But a member signs on the marks in any reply, and these may not be on the disk. An empty reply would tell a member that has lost its disk that it never signed anything.
A folder with nothing to guard still fails the start, which is how wrong permissions are found.

At first it refused the connection itself. Another model tester showed that a group, which saves on without it, then left it guarding an old snapshot. It now takes each certificate into memory first.

**Test.** `a_watchtower_that_cannot_write_still_contests_and_is_not_ready`, with a limit of 0 on the size of files.
