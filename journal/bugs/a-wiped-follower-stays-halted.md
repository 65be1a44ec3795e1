# A wiped follower stays halted

**Open.** No fix was tried.

**Found by** the lead, a model, in the last sweep of 5,000 worlds with amended terms. It has not been shown on real processes.

**How it showed.** A group's leader lost its disk in a head whose terms were amended. It came back as a follower, said that a certified round gave another result there, and stopped signing. The other two nodes went on saving, but a minute later it was still halted, so the group had no slack.

**Cause.** Not traced.

**Test.** `a_group_has_slack_again_once_its_faults_have_healed` runs seed 3791002875, and is expected to fail.
