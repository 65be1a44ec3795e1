# Slow followers kept deposing each leader

Found by a model, which ran a model tester's script for [fixed time-outs](a-groups-time-outs-were-fixed.md) again on an optimised build.

**How it showed.** Both followers' syncs took 600 ms, and the leader lost the ledger. The group then went through 58 terms in a minute, saved almost nothing, and closed the head.

**Cause.** We first suspected later changes to the countdown and the audition, as the script had once passed. But it also passed once with them, and the logs showed a livelock.
An election's time-out ran from when a node decided to vote, so it was over before the vote had left a slow disk. That node stood again, and the other slow one encouraged it.
Its request left a second later, and deposed the quick node, which had won meanwhile. Each short reign reset the doubling of the time-out.

**Fix.** While its vote waits for its disk, a node neither stands nor gives a pre-vote. Afterwards it allows the election three times as long as that sync took, up to 10 s.
Resetting the doubling only after a long reign was not taken: a few quick failures in a row would then make a healthy group slow.

The simulator had missed this, as it draws each sync's time, and a lucky one ends the livelock.

**Cost.** After a split vote, the next try waits for three syncs if that is longer than 150 ms.

**Test.** `slow_followers_do_not_keep_deposing_a_quick_node`, with steady syncs and a mutant.
