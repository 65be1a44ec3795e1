# A webhook that got `all_assets` at the upgrade skipped what it had passed

**Found by** a model tester, on real processes.

**How it showed.** A wallet of 0.8.0 posted only the coin, and passed a deposit of EUR. It was upgraded and given `all_assets` at one restart. Later EUR was posted, but that deposit never was.

**Cause.** The file of 0.8.0 has one place for an address, and does not say which assets were posted. `place_of` let [that place stand for all](a-cursor-passed-what-was-asked-later.md) that the first start asked for.

**Fix.** It stands only for the coin. Other assets and offers start at their first item. A post may come twice, and a receiver credits each `entry` once, but none may be left out.

**Options.** Posting the old items beside the new ones would delay nothing, but would break their order. Nothing that 0.8.0 stored shows its settings.

**Cost.** A webhook that already had `all_assets` or `offers` gets those items again, once. The wallet reads the account's history again for that, and new posts wait meanwhile, which is long in a big head with no `own` member. If some of that history is gone, the receiver gets a `gap`.

**Test.** `a_webhook_that_gets_all_assets_at_the_upgrade_posts_those_that_it_had_passed`, which failed before.
