# A former leader's refusal ended a transfer that was `pending`

**Found by** the simulator, in seed 1000002229.

**Cause.** A deposed leader's refusal was held up on a cut link. Meanwhile the node had passed the transfer to the next leader, which logged it and said
`pending`. The node believes a refusal of a `pending` transfer, as a leader logs its end first, and did not look at whose refusal it was. So the client
was told `refused` of a transfer that could still be saved.

**Fix.** Answers name their leader's term. A refusal counts only if it comes on the link, and in the term, to which calls now go. Any other answer is true whoever gives it.

**Test.** `a_former_leaders_refusal_ends_nothing`, which fails without the rule.
