# A wallet said that an honest member had sent something false

**Found by** a model tester, once, in a wallet's log. That line was not kept, and it has not been seen again. So the cause is from reading every place that says this, and may not be that of the one sighting.

**Cause.** Two of those places had no proof against the member in use. It can rightly refuse entries that another node has listed, if they were spent in between. And links that form no chain may have come from another member, which is asked when the first does not answer.

**Fix.** The wallet still moves on in both cases, but says what it knows. A command no longer stops at a disputed listing.

**Cost.** None.

**Test.** `a_member_that_may_be_honest_is_left_but_not_called_a_liar`, a unit test that came with the fix.
