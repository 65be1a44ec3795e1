# Dates alone told a copy from the node's own folder, wrongly both ways

**Found by** model testers, on real processes (`cp -r`, `cp -al`, `chown -R`) and by reading the code (the rest).

| What happened | Cause |
|---|---|
| After `cp -r` over the folder, the node could close on the backup's snapshot. | Inodes stay, and a write leaves the same dates as the node's own. |
| So it could after `cp -a` over a folder with a newer spare segment. | Only the newest segment was looked at. |
| So it could if its first start on a copy died before logging its doubt. | Opening the store writes the log's tail again, which wipes the trace. |
| After `cp -al`, `chown -R` or a slow sync of a spare, it would not close by itself. | Each changes an inode after its last write, as a restore does. |

**Fix.** `origin` also has the time at which `identity` was written, and a start removes it before it opens a copy.
Whenever the log pauses for a second, and at a stop, the node makes the file `at-rest`, which names its own inode and those of the segments. The next append removes it.
A restore brings back a note that names another inode, or a segment older than its note. A new link or owner changes neither. With no note, dates decide as before.

| Option | Verdict |
|---|---|
| Excuse a change if the count of links or the owner explains it | A restore followed by `chown -R` would pass. |
| Write `origin` anew each second | A sync of the file system's journal under load, and a backup from the last second would pass. |
| Take an earlier release's folder for its own if its dates look right | A volume's snapshot from just before an upgrade is the likeliest of all to be put back. It would pass, with no `origin` to delete. |

**Cost.** One small unsynced file for each pause, and its removal before the next append, which may be a transfer's.

**Test.** `crates/node/src/origin/tests.rs`. The cases of `cp -r` and `cp -al` were expected to fail before.

**Still open.** A node that was killed while busy has no note, so `cp -al` or `chown -R` before its next start leaves it waiting to be vouched for. So does an upgrade.
A [volume's snapshot](close-from-a-backup.md) still passes.

**Why the folder cannot settle it.** An earlier release leaves no note, so its own folder and a volume's snapshot of it have the same bytes, inodes and dates. Any rule that closes from the one closes from the other, and undoes what was saved since.
A killed node's folder after `chown -R` likewise looks like a backup that was restored in place, and then given to its owner. Only a peer or the operator knows enough. This was reasoned, and nothing was tried.
