# A paid id read `pending` at a restored or new journal

**Found by** a model tester, on real processes, while the member was down.

**Cause.** A missing seal counted as whole, and a backup brought its own.

**Fix.** A missing seal is broken. `wallet init` writes a whole one only if a member shows that no service has begun the book. And a seal names its file's inode and time of birth. A restore that writes into the same file, or a snapshot of the volume within one boot, still looks whole.

**Cost.** A new or restored journal answers `not_ready` until a link of its own is saved. In its first 3 s, it holds such requests instead.

**Test.** `a_restored_backup_calls_no_paid_id_pending`.
