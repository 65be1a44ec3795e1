# Unpaid ids were kept from the next head

**Found by** a model tester. A file was interrupted, the key was changed, and the head ended. The next head refused the unpaid rows, as the old address's.

**Cause.** Ids were freed only in the present address's list. **Fix.** Those that a settled head never paid are freed in its formers' too.

**Test.** `ids_that_an_ended_head_never_paid_are_free_also_if_the_old_key_had_taken_them`.
