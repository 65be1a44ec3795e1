# The pages of leavers and joiners were false

**Found by** a model tester, in a browser on real processes. A firm that had left was shown in red, waiting for healthy firms, at step 5 for good, with 0 where it owned 50. A joiner was shown the amendment before its own, and that all firms owed it a link.

**Cause.** The status assumed that its firm is a member. An outsider sees no rounds, so its newest header is the ledger's, which in a quiet head stays the last one of an amendment.

**Fix.** The status has `membership`. Nobody owes an outsider anything. A joiner's amendment is always its own, and a leaver's ends once a header without it is final. A new `condition` was the other option, but clients that know today's conditions would have failed to read it.

A leaver cannot know what it owns now, as it gets no rounds. So the page says what it owned on leaving, or "Not known" if it has lost that state, and never 0 for that.

**Cost.** None.

**Tests.** `tests/monitoring/amendments.test.js`.
