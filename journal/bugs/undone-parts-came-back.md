# A late node of a group put undone rounds back into the store

**Found by** a model tester, on real processes.

**How it showed.** The head settled on an old kit, and two nodes renamed the store's undone parts to `*.unsaved`. The third was started while the ledger was down, and uploaded them again. A statement from the folder closed with 50, not 5.

**Cause.** That node missed the objects, and by all that it knew their rounds were saved.

**Fix.** A part is not uploaded if the store has it as `*.unsaved`. Only a settled node writes that name, and only for a part that goes past the final snapshot, so no part that belongs there is held back. The status names the reason until the node has settled.

**Cost.** One more request for each upload, and two in a group.

**Test.** `a_part_that_a_mate_has_set_aside_as_unsaved_is_not_stored_again`.

**Still open.** The late node may have a part that no mate stored under that name. It uploads that one, and sets it aside once it has settled. To notice any `*.unsaved` object would take a listing before each upload,
or a new marker in the store. We tried neither. `undone_rounds_are_not_stored_again_in_a_part_of_another_name` shows it.
