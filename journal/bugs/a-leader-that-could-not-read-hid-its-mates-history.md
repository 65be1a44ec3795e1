# A leader that could not read hid its mates' history

**Fixed for read errors, and open for reads that hang.**

**Found by** a model tester, on real processes.

**How it showed.** In an idle head, only the leader's disk gave read errors, or hung. For all of 45 s no node answered a look-up, a receipt or a resend of a saved transfer, though both followers had it. A new transfer ends that, as the leader then fails to write and hands over.

**Cause.** Every look-up goes to the leader. Another node was asked only if its history began earlier.

**Fix.** After `not_here_yet`, a node whose history is as long is asked too. Only a final answer from it replaces the leader's.

**What is left.** A leader whose reads hang gives no answer until the caller's deadline, so there is no time left to ask another. A node would have to ask a second history while it still waits, or the leader would have to time its reads and hand over. Neither was tried.

**Cost.** In a group, `not_here_yet` costs a second look-up.

**Tests.** `every_node_answers_although_the_leader_cannot_read_its_history`, with a mutant. `a_follower_answers_although_its_leaders_reads_hang` is expected to fail.
