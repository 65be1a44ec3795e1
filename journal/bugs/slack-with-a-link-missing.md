# Slack showed while the followers could not reach each other

**Found by** a model tester, on real processes. The leader said that any one node could go. It was stopped, and the two others could elect nobody.

**Cause.** Each node already reported whether it had both links. Slack never looked at that.

**Fix.** A node that reaches both others shows the trouble `no_link` for each that does not, which denies slack. While a node is away
altogether, only that one is named.

**Test.** `there_is_no_slack_while_the_followers_cannot_reach_each_other`, which fails without the rule.
