# The status showed whole history that the node could not reach

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A node was started with an older file that had no `[history]`, while most parts were only in the object store. It showed no missing snapshot and no trouble.

**Cause.** A stored part counts as held, and with no store set nothing checks it.

**Fix.** Such parts are a trouble, which the headline and the alert show. Counting them as lost was dropped: the node would fetch all history from its peers, onto a disk that it had outgrown.

**Test.** `parts_that_are_only_in_a_store_are_a_trouble_if_none_is_set`.
