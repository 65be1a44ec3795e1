# A webhook kept posting what it no longer asked for

**Found by** a model tester, on real processes. A receiver refused an item in EUR. The operator took `all_assets` out and sent a SIGHUP, but that item was posted again and again, and no coin payment came.

**Cause.** Each try used the new settings, with items that had been read under the old ones.

**Fix.** Before each post, the wallet compares the two. If they differ, it drops the page and reads again from its places. The dropped items keep their place, so they come if they are asked for again.

**Cost.** One page is read again after such a reload.

**Test.** `a_reload_that_asks_for_less_frees_a_webhook_and_loses_nothing`.

**Still open: `sub_accounts`.** Another model tester took that out with a SIGHUP, and a refused post of a sub-account went on for ever. A restart frees it. One try, which had `post_first` compare that setting too, did not end it, and there was no time to learn why. `a_reload_that_takes_out_sub_accounts_frees_a_webhook` is expected to fail.
