# Volumes that a lost disk left can stay in the object store

**Open. Found by** a model, as a gap in [the design](../decisions/volumes.md).

**How it showed.** A new disk with another head key could adopt no volume, and made them again. The old ones still took room in the store. No answer was wrong.

**Cause.** A node deletes only volumes that its own disk names, or that are past `keep_days`.

**Fix.** None was tried.

**Test.** `a_lost_disks_volumes_leave_the_store_once_a_new_disk_has_made_them_again`, expected to fail. It makes the audit's calls itself, so a fix that adds a call to the audit must add it there too.
