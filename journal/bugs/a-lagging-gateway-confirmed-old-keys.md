# A gateway that lagged but moved confirmed replaced head keys

**Found by** a model tester, reading the code.

**How it showed.** Behind a gateway that served the ledger's answers of 20 blocks ago, a wallet with no `own` member went on reporting income. Keys that an amendment had replaced in that time could have forged it.

**Cause.** The wallet took every rise in height for a new block. Only the first block of a process was judged by its age, and that by the wallet's own clock.

**Fix.** The wallet does as a node does for its lease. It asks for the tip's age with a nonce, and goes by a block only while that age, and the time since it asked, are under five block times together. The time runs by the boot clock or the wall clock, whichever has gone further. A gateway with no young tip counts as failed, so the next is asked.

Comparing each block's time with the wallet's clock was rejected: a clock that is 2 s off would stop a wallet on a fast ledger, and one that is slow would hide a lag.

**Nearby.** The list of `own` members was filled only at the start. So a reload that took `own` away left that member believed with no ledger, and one that added it did nothing. A reload now replaces the list.

**Cost.** After the ledger restarts, its tip has no age until its next block, as for nodes. With blocks made by hand, an answer is good for 5 s, and no longer for five hours.

**Tests.** `a_gateway_that_moves_far_behind_the_ledger_confirms_nothing`, `a_reload_gives_and_takes_the_trust_in_an_own_member`, `a_block_confirms_nothing_once_it_is_old_by_the_ledgers_word_or_by_either_clock`.
