# An unset clock makes a rebuilt member adopt a bare mount point

**Found by** a model tester, reading the code, and then shown on real processes. **It is open.**

**How it showed.** A member was first started on an empty disk with its clock a day behind, while its store was not mounted. History then went to the bare mount point, with no trouble in the status.

**Cause.** "This folder is as old as the head" compares the head's first stamp with the clock at that first start.

**Fix.** None was tried. It should ask whether this node ran round 1 itself, which the log does not yet say.

**Test.** `a_new_disk_whose_first_start_had_an_unset_clock_adopts_no_bare_mount_point`, which is expected to fail.
