# A group's history was split over folders of which none could pay

**Found by** a model tester, on real processes. A group added `keep_days`, so each node began to write to a folder of its own. `claim --archive` then failed on every folder.

**Cause.** A node reads both its own folder and the shared one, and an archive was only one folder. The tester also saw, by reading, that a gap after the final snapshot made `claim` drop all parts before it.

**Fix.** If one folder is not enough, `claim` and `wallet move` read all of that member's. They mind only gaps below the final snapshot. Uploading everything again would have doubled the store, and mended none whose disks are gone. It costs nothing.

Our first fix always read them all. A second model tester showed that damage in one then spoilt a claim from a sound one.

**Test.** `a_store_gives_the_final_state_from_a_groups_several_folders_and_below_a_gap`, written with the fix.
