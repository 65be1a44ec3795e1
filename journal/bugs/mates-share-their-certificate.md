# A node let a stale close stand, though its mate had the certificate

**Found by** a model tester, on real processes, in two ways. Two linked nodes had no leader, and only the one that lagged reached the ledger. Or a node
with a full disk was the only one that reached it. Either way a saved 900,000 was lost.

**Cause.** Certificates passed between nodes only in the leader's log, or on joining it. A node with no leader, or a failed log, got none.

**Fix.** Each node reports the certificate that it would contest with. A mate with a better one sends it, if the node has been able to take no entries
for a second, or the head is closing. It counts as the receiver's own, so it is not held back as one that a liar showed late. Only a node's own is
passed on, so liars gain no contests by this.

We first sent it to any node that was not following. A returning follower then fetched by itself what its leader was about to send in portions.

**Test.** `a_node_contests_with_a_certificate_that_only_its_mate_had`, which fails without the rule.
