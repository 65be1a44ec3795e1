# A leader whose followers' disks hung never closed

**Found by** a model tester, on real processes. With the peer gone, and the disk of the only follower hung, status said `closing` and no `Close` was sent. So it was with all three disks hung.

**Cause.** A leader's close waited until a majority had synced it. A follower answers pings without its disk, so the leader stayed in office, and the rule for two nodes with no leader never began to count.

**Fix.** The commit was there to show that no later leader is saving. A confirmation of the term shows that too, and needs no disk. A leader asks for one when it decides. If it has that, and no commit after 5 s,
it logs the close on its own disk and steps down. The `Close` then waits for that disk, until it has hung too.

Reading for other sites found one. A node that had won a term, and could not commit its first entry, counted as a leader at its follower. Now the two count as having none.

A second tester cut such a leader off from the ledger, so that it never came to decide. It now steps down, and the two count.

**Not chosen.** Only stepping down, which would have begun the stall limit anew.

**Tests.** `a_leader_closes_although_no_follower_can_sync`, `a_follower_whose_disk_hangs_closes_although_its_leader_has_no_ledger` and `two_nodes_close_if_a_disk_hangs_as_one_of_them_wins_a_term`, each with a mutant.
