# Each power cut left a `lease.kept-N`

**Found by** a model tester, on real processes, at 28 of 28 cuts of a real file system.

**Cause.** The lease is never synced, so a cut left a file that did not decode. That passed for a user's file, and was kept under another name.

**Fix.** The file's first write is durable, and later ones overwrite it in place. A file of zeros counts as the node's own. The real cuts were not repeated.

**Cost.** One sync in a data folder's life.

**Test.** `a_lease_that_a_power_cut_has_zeroed_is_not_kept`.
