# A restarted wallet listed nothing to claim

**Found by** a model tester, on real processes.

**How it showed.** All nodes were lost, and `exit` settled the head. After a restart the wallet's `GET /v1/payments` was empty, so `claim --lists` paid 0 of 100 withdrawals.

**Cause.** The list began only once the wallet had caught up, which needs a member.

**Fix.** Until a member answers, it lists what its journal has, if that has once read all history and has no adoption half read. Such a page never says `caught_up`.

**Options and wrong guesses.** Listing from any cache would show endings that can still give way to earlier ones. So a journal that has lacked history from its start still needs a member, and its reports must be fetched by id.

**Cost.** None.

**Test.** `a_wallet_that_starts_with_no_node_left_still_lists_what_can_be_claimed`, which failed before the fix.
