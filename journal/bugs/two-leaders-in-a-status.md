# A frozen leader was shown beside its successor

**Found by** a model tester, in a browser: two leaders, both sound, for 3 s.

**Cause.** A node's last report stood until its link was given up.

**Fix.** One whose report is of an earlier term than another's is shown as `joining`, which is what it will be when it wakes.

**Test.** `a_frozen_leader_is_not_shown_beside_its_successor`, which fails without the rule.
