# One damaged checkpoint in a store hid its sound copies

**Found by** a model reading the code, as a lead, which then reproduced on a real node's store.

**How it showed.** `claim --archive` and a move failed with "its list of pieces is damaged", though another folder of that member had the same checkpoint whole.

**Cause.** Of all folders' checkpoints, only the first of the newest was read.

**Fix.** All are tried, newest first. If none is sound, the error is the newest one's. What comes of any of them is checked against the settled header, as before.

**Test.** `a_store_with_a_limit_on_age_gives_the_whole_state_and_cannot_forge_it`.
