# With a hung disk a node never sent its `Close`

**Found by** a model tester, on real processes: status said `closing` for 150 blocks, and the order got no answer.

**Cause.** The `Close` waited for its record, or for an error, with no limit.

**Fix.** Five looks, a second apart, that find nothing more synced count as a failed disk, for closes and orders. A leader's records also wait for a majority, so it does not look. An order that is not durable says so, also on a failed log, where it used to be confirmed.

**Test.** In `crates/sim/tests/sim/holding_back.rs`, `a_hung_disk_keeps_no_close_from_the_ledger` and `an_order_that_a_failed_log_cannot_keep_says_so`. The random worlds have hung disks.
