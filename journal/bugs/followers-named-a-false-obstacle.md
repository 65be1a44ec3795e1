# Followers named a false obstacle to an approval

Found by a model tester, on real processes. With no fault, both said that the member had restarted.

**Cause.** Each asked its own member, and only the one that seals makes the checks that end those obstacles.

**Fix.** They show their leader's obstacle, or that there is no leader. A leader sends its status ahead of the reply to an order, so that the next status is not from before it.

**Test.** `every_node_names_the_same_obstacle_to_an_approval`, with a mutant.
