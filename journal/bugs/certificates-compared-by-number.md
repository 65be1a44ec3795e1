# Former keys' high number outranked a whole log

**Found by** a model tester, on real processes, and another by reading.

**How it showed.** A joiner was given a kit that the founders had signed with the number 1,000,000. Its node took that as its best, did not contest, and was paid nothing.

**Cause.** The ledger, the log and the watchtower compared certificates by rank. A dozen places in the node, the group and the guard compared numbers.

**Fix.** `Certificate::outranks` decides everywhere. A better certificate drops any with a higher number, and is not taken for a known one or a rival because of its number.
A certificate of former keys also proves no ledger height, as a made-up one would have had every true view refused as too old.

**Cost.** None.

**Tests.** `a_joiner_exits_with_a_kit_from_before_it_joined_whatever_number_that_has` on processes, and the mutant `best-by-number`.
