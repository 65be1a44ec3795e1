# A webhook that gets `all_assets` at the upgrade skips what it had passed

**Found by** a model tester, on real processes.

**How it showed.** A wallet of 0.8.0 posted only the coin, and passed a deposit of EUR. It was upgraded and given `all_assets` at one restart. Later EUR was posted, but that deposit never was.

**Cause.** The file of 0.8.0 has one place for an address, and does not say which assets were posted. `place_of` let [that place stand for all](a-cursor-passed-what-was-asked-later.md) that the first start asks for.

**Fix.** That place stands only for the coin. We had undone this once for its cost. But posts may repeat, and must not be missing, and nothing else can tell the two cases apart.

**Cost.** A webhook that had `all_assets` or `offers` under 0.8.0, and comes straight from that release, gets those items again. Its new posts wait while history is read again, and pruned history gives it a `gap`. Posting the old items beside the new ones would delay nothing, but would break their order.

**Test.** `a_webhook_that_gets_all_assets_at_the_upgrade_posts_those_that_it_had_passed`.
