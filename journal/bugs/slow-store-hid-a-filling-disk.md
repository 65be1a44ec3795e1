# A slow object store hid a filling disk

**Found by** a model tester, on real processes, with a store that took half as much as the head wrote.

**How it showed.** The disk would have been full in 1.3 days. The status said 9.8, with no trouble, so no alert fired.

**Cause.** The forecast left parts out whenever a store was set and no call to it failed.

**Fix.** It counts them once the disk has four parts more than `history_mib` has room for. Measuring the store's own rate was rejected: it needs
state that a restart loses, and the plain rule errs only towards an early alert.

**Test.** `forecasts::a_store_that_falls_behind_does_not_hide_a_filling_disk`, in `crates/store`.
