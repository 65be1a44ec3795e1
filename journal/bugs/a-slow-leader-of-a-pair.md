# A pair with a slow leader saves nothing for minutes

**Found by** a model tester of our fixes, on real processes. One node of a group was away, and the leader's syncs took 9 s. It handed over, and nothing was saved for 82 to 169 s.
With all three disks that slow, a save took 27 s. 0.8.0 stalls too.

**Later.** [It is fixed](a-quick-candidate-gave-up-on-a-slow-voter.md).
