# Reading the store for syncs, deletions and passing errors

A model developer read for three mistakes: an answer before its sync, a deletion before its replacement is durable, and a passing error that is taken for an absent file.

| Read | Result |
|---|---|
| `files`: writing, replacing, folders | Sound. A draft is synced, renamed, and its folder synced. |
| `reconcile`: the archive and its writer | Sound. An error that hides the manifest leads to a write that replaces nothing. |
| Checkpoints | Sound. One counts as complete only after the folder's sync, and a reused file loses its old name durably first. |
| Pruning, spares, recovery, setting aside | Sound. A segment is free only once history has its rounds, or else it is kept. |
| Parts: filling, mending, reading back, ending | One bug, below. |

Not read: the log's writer, index runs, skipped transfers and the real disk's calls.

**The bug.** After a settlement, a part with rounds that were left out is renamed to `*.unsaved`. If that failed, the part was discarded all the same, though it shows what all members signed.
It now stays until the rename works. The test is `unsaved_rounds_are_not_dropped_because_their_part_cannot_be_renamed`.

**Left as it is.** An error in reading `rested-at` counts as no note. The note only shows that the log has lost its last block, so this takes a second fault at the same start.

**A lead that we could not confirm:** that lasting read errors let an older segment be reused. Each way out of the log that we read passes `keep_uncopied`. If the `keep-` marker cannot be written,
the segment is kept only until the next start. That takes write errors too, and was not tried.
