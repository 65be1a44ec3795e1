# A webhook that gets `all_assets` at the upgrade skips what it had passed

**Found by** a model tester, on real processes. It is still open.

**How it showed.** A wallet of 0.8.0 posted only the coin, and passed a deposit of EUR. It was upgraded and given `all_assets` at one restart. Later EUR was posted, but that deposit never was.

**Cause.** The file of 0.8.0 has one place for an address, and does not say which assets were posted. `place_of` lets [that place stand for all](a-cursor-passed-what-was-asked-later.md) that the first start asks for.

**Tried and undone.** We let that place stand only for the coin, and the test passed. But every webhook that already had `all_assets` or `offers` would then get those items again. Its new posts would wait while all history is read again, which is long in a big head with no `own` member, and pruned history would give it a false `gap`. That is worse than the bug. Posting the old items beside the new ones would delay nothing, but would break their order.

**Until it is fixed.** Start 0.9.0 once with the webhook's old settings, and add `all_assets` or `offers` at a second restart.

**Test.** `a_webhook_that_gets_all_assets_at_the_upgrade_posts_those_that_it_had_passed` is expected to fail.
