# Read errors destroyed older segments of the log

**Found by** a model tester, as a lead from reading the code. A model developer showed it on the store's simulated disk.

**How it showed.** One older segment could not be read for a while. That segment and all before it were then overwritten, though they were sound and history
had not copied them. A checkpoint that failed one read was never used again.

**Cause.** Damage makes the log start after it, and a segment that the log does not name is free. Four ways led there: a read, a rebase, a start that
drops a run of rounds or finds a file missing, and the trimming of a segment's end. Only the newest segments were set aside.

**Fix.** One rule: no segment is reused or cut while it has a round that history lacks. It gets a `keep-` marker, and upkeep renames it once the log has done with it.
The same goes for the segment of a round that does not replay. While history has a hole, those files are read again, at pauses that grow from a second to an hour,
and their rounds pass the same checks as a peer's. A start completes a partial checkpoint whose list and pieces are all sound.

| Option | Verdict |
|---|---|
| Rename at once | The segment may hold the log's only opening. |
| Keep every segment that had an error | A failing disk would fill with copies of what history has. |
| Rename a sound partial checkpoint | Its last sync may have failed, so it is written again. |

**Cost.** A few segments stay on the disk after each such fault, until the operator removes them.

**Tests.** `unreadable`, in `crates/store`, and `segments_that_were_set_aside_fill_a_hole_with_no_peer`, in `tests/processes`.
