# A group's time-outs were fixed

Found by a model tester, on real processes with delayed syncs.

| How it showed | Cause | Fix |
|---|---|---|
| With followers' syncs of 600 ms, a hundred hand-overs began and none ended. Nothing was saved, and the head closed | The heir had 500 ms. The leader then proposed what had piled up, and began again at once | The time doubles. A leader that can go on rests in between, and one that cannot steps down |
| With syncs of 4 s, three nodes had no leader for 90 s | An election is two syncs, and got at most 7 s | That time doubles without a bound that matters. A new link cuts a long wait short |
| A leader with no ledger stalled the head for 25 s | A follower that had been slow was heir only to a leader that was stopping | Troubles are ranked, and any follower with a lesser one will do |

A hand-over's time stops at 16 s, since no round starts during one. A leader that needs longer either still saves, or has stepped down.
A turn in a stall is in the log before its hand-over, so one that fails is now repeated.

The first test of elections used syncs of 20 s, and passed without the fix. The simulator draws each sync from half to all of its time, and a lucky election came after 420 s.

**Cost.** A hand-over to a follower that cannot sync now holds rounds up for as long as 16 s at a time, where it held them up for good.

**Tests.** `group_hardships` in the simulator, which also has 150 random mixes of these faults.
