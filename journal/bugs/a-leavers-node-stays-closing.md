# The node of a firm that has left stayed `closing`

**Found by** a model tester, on real processes.

**How it showed.** Sixty blocks after the settlement was final, the leaver's status was still `closing`. A firm that had stayed said `settled`.

**Cause.** A node counts as settled once its own state is the final snapshot. That comes after the leaver's last, and it cannot fetch it.

**Fix.** Once the head has settled without it, its condition is `halted` again, and `close --wait` ends there.

**Option not taken.** `settled` tells wallets, archives and statements that a node has the final snapshot, and a wallet would stay at such a node.

**Test.** `the_node_of_a_firm_that_has_left_stops_closing_once_the_head_has_settled`, which failed before.
