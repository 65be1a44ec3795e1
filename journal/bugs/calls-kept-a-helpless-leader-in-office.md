# Clients' calls kept a group from closing

**Found by** a model tester, on real processes. 0.8.0 has it too.

**How it showed.** A peer was gone, and no follower could write: two disks were full, or one was and the third node was dead. While any client called a follower, even once a second, the leader said `closing` and sent no close. The head was open after 201 blocks, with a limit of 30.

**Cause.** A node whose log has failed leaves the consensus, but passes calls on. The leader took those for signs of life, and stayed in office. It could not commit its close, and nobody counted towards a close with no leader.

**Fix.** Only a node that can acknowledge entries, or is joining with a sound disk, gives signs of life. That also covers a node that is still starting.

Stepping down once a close has gone unconfirmed for 5 s was not taken. It leaves the same hole where the leader has no ledger, and so never proposes a close.

**Cost.** None.

**Test.** `calls_at_followers_that_cannot_write_hold_up_no_close`, with a mutant.
