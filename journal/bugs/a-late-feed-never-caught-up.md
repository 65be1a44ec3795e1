# A feed or webhook that fell behind never caught up

**Found by** a model tester, on real processes, after a pause of 12 s under load.

**Cause.** The cache of rounds dropped the lowest numbers, so a late reader's went as they came, and each page and account fetched them again.

**Fix.** The cache drops what was used longest ago. A reader of old rounds waits for a fetch that is already under way at its member. That alone was too little: the reader gained only 400 payments a second, as each page of 100 was cut from 2,000 movements. A page now stops at about twice its `limit`.

That was enough for one feed, but [not for many accounts](late-accounts-each-fetched-every-round.md).

**Cost.** None measured.

**Test.** `a_reader_waits_only_for_a_fetch_of_its_own_round_at_its_own_member` covers the sharing. Catching up depends on the machine's speed, so no test asserts it.
