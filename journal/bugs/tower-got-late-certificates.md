# A group gave its watchtower certificates that liars showed late

**Found by** a model, reading the code.

**Cause.** After a close, liars can show certificates one by one, to have a contest paid for each. A node tells those from its own. But a group's leader
sent its watchtower the best of either kind, and a watchtower contests with each at once.

**Fix.** It sends only its own, as a lone node does. Nothing later was ever saved.

**Test.** `a_watchtower_gets_no_certificate_that_peers_first_showed_after_the_close`, which fails without the rule. It was not shown on real processes.
