# A node that was cut from its mates failed reads late, and blamed the other members

**Found by** a model tester, on real processes: a read took 13 s to fail, and named every member but the one at fault.

**Cause.** Three waits added up: for the link to be found dead, for a leader, and at the node's own member. That member has no links to
peers, as it does not lead, and so took each for silent.

**Fix.** A read has one deadline, from when it came. If there is no leader by then, the node's own history gets half a second to answer, and
then the read fails. It names those whom a leader waits for, and with no leader this member. A leader that has had the read all along
keeps the time itself, so a slow look-up in history is not cut short.

**Test.** `a_node_that_is_cut_from_its_mates_answers_in_time_and_blames_no_other_member`, which fails without the deadline.
