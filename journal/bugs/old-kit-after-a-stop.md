# A stopped node left a kit that lacked saved snapshots

**Found by** a model tester, on real processes.

**How it showed.** After SIGTERM with one slow request open, the kit was hundreds of snapshots behind.

**Cause.** The last kit was written while the member went on holding, for as long as the API drained.

**Fix.** The driver's last act is to hand over its best certificate, and the kit is written from that.

**Test.** `a_stopped_nodes_kit_has_all_that_was_saved`.
