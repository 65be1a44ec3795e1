# Volumes that a lost disk left stayed in the object store

**Found by** a model, as a gap in [the design](../decisions/volumes.md).

**How it showed.** A new disk with another head key could adopt no volume, and made them again. The old ones still took room in the store. No answer was wrong.

**Cause.** A node deleted only volumes that its own disk named, or that were past `keep_days`.

**Fix.** The audit also deletes a volume that the disk does not name, if the disk's own have its rounds and have just passed their audit. We had feared for a backup of the lost disk that comes back. But merging deletes a backup's volumes too, and it then takes the newer ones or indexes the parts again.

**Cost.** One more listing in each audit.

**Test.** `a_lost_disks_volumes_leave_the_store_once_a_new_disk_has_made_them_again`, which failed before the fix.
