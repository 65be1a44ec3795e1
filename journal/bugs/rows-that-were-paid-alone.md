# A file's check passed over ids that were used alone

**Found by** a model tester. A payment was made with `--id`, and a file then had that id for another payee, and the same payment under a new id. `--check` called it good, and the run paid twice.

**Cause.** Rows whose id has a record in the journal were set aside before the review, as 0.4.0 left no memo for them.

**Fix.** The review compares each such row with its record. One that the record does not show as paid is reviewed like any other, and counts as due.

**Test.** `a_row_whose_id_was_used_alone_is_checked_before_any_is_paid`.
