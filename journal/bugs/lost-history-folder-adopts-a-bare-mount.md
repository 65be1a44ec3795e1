# A lost history folder adopted a bare mount point

**Found by** a model developer, reading the code, and shown on the store's simulated disk.

**How it showed.** With `history/` lost and the log whole, the folder passed for one that had never met a store, and so would take any.

**Cause.** The marker is in `history/`, and only an empty log made a folder count as new.

**Fix.** So does one that starts with no part, and whose log no longer reaches back to snapshot 1. While the log does, the member cannot be told from a young one that gets its first store.

**Cost.** A node that comes straight from 0.4.0 with a cut log, and gets its first store in the same step, needs the marker that its status names.

**Test.** `object_store::a_folder_that_has_lost_only_its_history_may_have_had_a_store`, in `crates/store`.
