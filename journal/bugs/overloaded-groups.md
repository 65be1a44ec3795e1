# Overloaded groups that failed two checks

**Found by** the load driver and the checker, in earlier runs: rule 5, and `head_recovers`.

Rule 5 was [the driver's](../decisions/driver.md): it took a resend's `unknown` for the end of a `pending` copy. It now [counts copies](checks-of-unknown-after-pending.md).

We could not make `head_recovers` fail again. Five groups shared two busy cores, were offered four and ten times what they saved, and had leaders killed,
frozen, cut off and changed. Waits reached 50 s. Each run recovered, with one election more than its faults, and broke no rule of the audit. So did
release 0.6.0 at the higher rate, so these runs do not show that anything was mended.

Two bugs that were found since could each have caused it, and both are fixed: [a backlog that kept a group leaderless](backlog-kept-a-group-leaderless.md), and
[a leader that took its own backlog for a cut path](slow-link-taken-for-a-cut.md).

```sh
taskset -c 0,1 scripts/failover.py target/release/headwater kill pause cut hand_over three --members 5 --entries 100000 --rate 30000 --gap 6 --overload
```

## A head that once saved nothing more

A model tester later offered two groups and a lone member 150,000 transfers a second, with a leader killed, another paused and a disk emptied. In one run of six, the head then saved nothing for 20 s. No record of it was kept.

Ten runs with the fixes for 0.9.0 did not show that. Three had cores enough, and so were hardly overloaded. Seven had four shared cores, which saved about a quarter of what was offered, and kept their data in memory.
Five of those drained with a clean audit. Two were still saving 25,000 and 37,000 a second at their last count, and ran out of time. So they left transfers unsaved, and broke rule 4 as neither of two rivals was saved yet.
Each had one election for each fault.

It is still unexplained. Syncs were free in these runs, so they say nothing of [elections on slow disks](a-quick-candidate-gave-up-on-a-slow-voter.md), which could have caused it.

A later reading of joins, pairs, relays, hand-overs and the confirmation of terms found no wait that nothing ends. One long wait fits that workload. The killed node is still fetching 10 s of overload when the next leader's disk is emptied.
Only one node is then level, and the group commits nothing until a second is. That is a guess, and we have not timed it.

Seven more runs tried that guess, with two groups of an unoptimised build on four cores. They were offered 40,000 a second, and saved 12,000 to 18,000. One group had a leader killed, one paused and one emptied, each for 2 s.

| Seconds between the faults | Whole seconds in a row with under 1,000 saved |
|---|---|
| 3 or 5 | 0 or 1 |
| 1 or 2 | 2 to 6 |

All seven recovered. The logs of the longest show the guessed wait. The killed node came back as the next leader was paused, so it heard from both mates only when that one was back with an empty disk. It then took 2 s to get level, and the group saved again at once.
That last part should grow with the rate, but no run came near 20 s, so the issue stays open.
