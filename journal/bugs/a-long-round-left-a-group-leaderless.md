# A round of over 2 s left a group with no leader for good

**Found by** a model tester, with a burst of valid links in a head of 16.

**How it showed.** Each leader resigned after 2 s in the same round, and the next began it again. The parcels were sealed, so this outlasted all traffic.

**Cause.** A fixed time-out measured the whole round, and threw the work away.

**Fix.** A round counts its steps, and a leader resigns only after 2 s without one. Some parts of a round count none, so a node also gives a round twice the time for which it has seen it, or one of the four before, stand still.

Three more fixed waits could discard the same work under every leader: the leave to beat, the wait for a follower's answer, and the silence that ends a mate's link. They now double each time that they run out, until two more rounds are certified.
One entry can no longer overrun a follower by its size alone.

We did not keep a deposed leader's finished round for its next term. Its peers may have had another version in between, and with these changes a node loses a round once at most.

**Cost.** A round that hangs is noticed up to 0.25 s later. After a stuck leader, a second one within a few rounds takes longer to replace.

**Tests.** The simulator's `long_work.rs`, in which each of these takes 20 s, and `no_one_entry_overruns_a_follower`.
