# A leader with no path to a distant peer never handed over

**Found by** a model tester, on real processes. With the peer 150 ms away, or after an outage of 4 s, the leader stayed, and closed the head at the stall limit.

**Cause.** The leader waits up to 4.1 s after a follower has reached the peer, in case that was only held up. A follower probed again each 2 s,
and reported nothing reached in between, which began the wait anew.

**Fix.** A peer counts as reached for two gaps between probes, so a follower with a path never stops saying so.

**Test.** `a_leader_hands_over_though_its_followers_were_long_in_reaching_the_peer`, which fails if each probe forgets the last.
