# An ended order stopped a start

**Found by** a model tester, on real processes.

**How it showed.** After damage to the cache, the wallet refused to start for a paid order of an account that had been taken out.

**Cause.** The file of orders keeps ended ones, and only the cache shows that they have ended.

**Fix.** A start drops those of unlisted accounts from the file.

**Options and wrong guesses.** Dropping all ended ones would lose their ids' text with the cache.

**Cost.** None.

**Test.** `a_paid_order_of_an_account_that_was_taken_out_stops_no_start_once_the_cache_is_lost`.
