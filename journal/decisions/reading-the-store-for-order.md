# Reading the store for syncs, deletions and passing errors

A model developer read for three mistakes: an answer before its sync, a deletion before its replacement is durable, and a passing error that is taken for an absent file.

| Read | Result |
|---|---|
| `files`: writing, replacing, folders | Sound. A draft is synced, renamed, and its folder synced. |
| `reconcile`: the archive and its writer | Sound. An error that hides the manifest leads to a write that replaces nothing. |
| Checkpoints | Sound. One counts as complete only after the folder's sync, and a reused file loses its old name durably first. |
| Pruning, spares, recovery, setting aside | Sound. A segment is free only once history has its rounds, or else it is kept. |
| Parts: filling, mending, reading back, ending | One bug, below. |
| The log's writer | Sound. Readers see a record only after its sync, and one failed sync fails all later appends. |
| Index runs | Sound. A merged run is synced and named before its inputs go, and a part leaves the disk only once it is indexed. |
| The real disk | Sound. No error is taken for an absent file, and an inner folder's own name is synced when it is made. |
| Skipped transfers | One bug, below. The file that an opening names is durable before that opening is written. |
| Expiry | It could drop what the final state needs: see [the-final-state-expired.md](../bugs/the-final-state-expired.md). |

**The first bug.** After a settlement, a part with rounds that were left out is renamed to `*.unsaved`. If that failed, the part was discarded all the same, though it shows what all members signed.
It now stays until the rename works. The test is `unsaved_rounds_are_not_dropped_because_their_part_cannot_be_renamed`.

**The second bug.** A process that was killed between naming a file of skipped transfers and syncing its folder left a name that might not last. The next start relied on it, so a power cut
could turn those verdicts into `unknown`. A start now syncs that folder, as it does history's. The test is `a_file_that_a_killed_process_named_is_relied_on_only_once_its_name_lasts`.

**Left as it is.** An object counts as stored once it reads back. In a store that is a folder, its bytes are synced before it gets its name, but a killed upload may not have synced the name.
A part is read back again when it leaves the disk, so it would take a part that leaves at once, and a power cut at the store within seconds. Peers then send it again.

An error in reading `rested-at` counts as no note. The note only shows that the log has lost its last block, so this takes a second fault at the same start.

**A lead that we could not confirm:** that lasting read errors let an older segment be reused. Each way out of the log that we read passes `keep_uncopied`. If the `keep-` marker cannot be written,
the segment is kept only until the next start. That takes write errors too, and was not tried.
