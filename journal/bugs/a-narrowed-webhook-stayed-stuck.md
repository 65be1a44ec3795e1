# A webhook kept posting what it no longer asked for

**Found by** a model tester, on real processes. A receiver refused an item in EUR. The operator took `all_assets` out and sent a SIGHUP, but that item was posted again and again, and no coin payment came.

**Cause.** Each try used the new settings, with items that had been read under the old ones.

**Fix.** Before each post, the wallet compares the two. If they differ, it drops the page and reads again from its places. The dropped items keep their place, so they come if they are asked for again.

**Cost.** One page is read again after such a reload.

**Test.** `a_reload_that_asks_for_less_frees_a_webhook_and_loses_nothing`.

A tester reported the same of `sub_accounts`. That is no bug: the wallet refuses such a reload, and says that it needs a restart.
