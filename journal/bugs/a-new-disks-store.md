# A new disk took a bare mount point for its store

**Found by** a model tester, who mounted the store 15 s after a start on an empty disk. Another got a store inside `data` past `node --check`.

**How it showed.** Parts went into the mount point and left the disk, and the real store was then refused.

**Cause.** A folder with no marker adopted any store. The check compared the two paths as they were written.

**Fix.** A folder that starts empty says so in its marker's name. It adopts a store that has any object of this member's, or an empty one if it is
[as old as the head](unset-clock-adopts-a-bare-mount.md). Otherwise the operator makes the marker. "It has a hole" was rejected as the test: a young head is replayed from round 1 with none.
The check follows links and `..` in both paths, also where they do not exist yet.

**Cost.** A group's new node with an empty store of its own needs the marker too.

**Tests.** `history::stores::a_new_disk_finds_a_store_that_is_mounted_late` and `a_store_inside_the_data_folder_is_refused_however_it_is_named`, in `tests/processes`.
The first used to wait for history to be called gone while the store was away, which was itself wrong.
