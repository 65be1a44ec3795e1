# Segments that were set aside filled only one hole

**Found by** a model tester, as a lead from reading the code. A model developer showed it on the store's simulated disk.

**How it showed.** History had two holes. The older one's rounds lay in files that could be read again, and it stayed open.

**Cause.** Those files were searched only for the hole whose turn it was at the peers. That is the newest, until it is given up.

**Fix.** Each file is searched for every hole. The rounds pass the same checks.

**Test.** `an_older_hole_is_filled_from_aside_although_the_newest_cannot_be`, in `crates/store`.
