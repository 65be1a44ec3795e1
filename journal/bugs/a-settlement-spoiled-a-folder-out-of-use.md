# A settlement spoiled a store's folder that was out of use

**Found by** a model tester, on real processes.

**How it showed.** A group had stored history in one folder, and then set `keep_days`, which gives each node its own. After an amendment and the settlement, `archive verify` and `claim` called the first folder damaged.

**Cause.** Nodes write the settlement into all of their member's folders, but renewed the manifest only in their own. A reader checks the one by the other.

**Fix.** The manifest goes first, wherever the settlement goes. That costs one more write for each folder.

**Test.** `a_folder_that_nobody_has_filled_since_an_amendment_opens_after_the_settlement`, seen to fail.
