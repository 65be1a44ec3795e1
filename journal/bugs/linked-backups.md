# Backups made of links were cut and overwritten

**Found by** a model tester, with `cp -al` and `keep_days`.

**How it showed.** Parts in the backup shrank from 20 MB to 4 MB when the node removed its own names for them.

**Cause.** Large files are cut a little at a time before they are unlinked. Our test then showed four more sites: segments and checkpoints
are reused in place, old segments are trimmed, `create` emptied an existing file, and a symbolic link was followed.

**Fix.** `Disk::is_linked`. Such a file is unlinked whole, and a new one is made where it would have been reused.

**Test.** `other_files::a_backup_made_of_links_keeps_every_byte`, in `crates/store`.
