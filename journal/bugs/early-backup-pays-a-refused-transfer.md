# A backup of a blank log paid a refused transfer

**Found by** a model tester, on real processes. A transfer was `pending` on an empty disk, and the folder was backed up. It was then `refused`, and the restored backup paid it.

**Cause.** A fetched checkpoint dropped no `pending` chunk of a log that had run no round. Reading the code showed a second cause:
a start that found its folder to be a copy logged that, but went on with the copy's list of chunks that [came after a doubt](pending-dropped-from-a-sound-folder.md), which are never dropped.

**Fix.** A blank log goes by that list like any other. A copy empties it with a record of its own, on disk and in memory. A later doubt no longer does, or an empty disk would lose its list at each restart.
A log that has saved, and has lost its state, [keeps its chunks](a-damaged-backup-paid-a-refused-transfer.md): `a_sound_log_keeps_what_is_pending_although_its_checkpoints_are_gone`.

**Cost.** A new kind of record. A folder that is moved or upgraded looks like a copy. If that happens between the start on an empty or restored disk and the fetch of a checkpoint, what became `pending` in that time is dropped, and looks up as `unknown`.
The folder is the same in both cases, so one of them must go wrong, and we chose the one that a resend mends. [A later fix](when-it-became-pending.md) tells the two apart.

**Test.** `a_backup_from_before_its_first_round_pays_no_refused_transfer`, which failed before, and `what_became_pending_on_an_empty_disk_outlasts_restarts_too`.

A volume's snapshot that keeps `origin` is not seen to be a copy, and was left to that fix too.

**Considered later, and not built.** A node could refuse with `catching_up` until it has caught up. That would end all three open cases, and the list of chunks since a doubt with them.
It must hold at every start, since a volume's snapshot is in no doubt. A node that restarts while a peer is silent would then have no waiting transfer to start its countdown, so that needs another trigger first.
A resend of a transfer that the log has as `pending` must also still be told `pending`, or a `refused` one would be paid. Refusing only on a doubted disk has the same two needs, and leaves the snapshot's dropped transfer.
