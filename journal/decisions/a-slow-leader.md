# A slow leader, and a slow member

## The problem

A leader with 30 Mbit/s held its head to 11,000 transfers a second. With a fifth of a processor, the median wait went from 7 to 99 ms. Status showed slack in both cases,
as the group watched only for silence, and for syncs that trailed by 50 ms. A slow lone member was named only if it owed something for a second.

The hard part is the other half of the goal: no hand-over for a load or a distance that all three nodes share.

## Options

| Evidence | Why not, or why |
|---|---|
| Peers say who is last | They may lie, and the member with most traffic or distance is always last |
| The leader's round trips against the followers' own | An overloaded leader looks the same, as followers do less |
| Time in the run queue, or a socket's delivery rate | The same, and a paused virtual machine shows in neither |
| Hand over, and see whether it helps | That is a hand-over for every overload |
| **A follower tries twice the leader's work** | Kept. It compares what the machines can do, and need not know whether the link or the processor is short |

Only the last was built. A failed audition costs one follower 400 ms of spinning and ballast, every 10 s. None is held if the leader's voting thread is over half busy, as no machine could double that.

A leader that is frozen for 80 ms in every 100 sends its pings only while it runs, and gets prompt answers. So a ping's wait counts from when it was due.
Periods are 300 ms, not the 500 of our first draft, because the order to audition and the hand-over each wait in the thin link's queue too.

Disks need no audition, since all three write the same bytes. Syncs that trail a follower's by 4 ms now count too, against a sum that leaks.

## Results

Three groups traded 8,000/s on five cores of a busy machine, under `scripts/uplinks.py`. Each row is one run.

| One leader | A new leader after | p99 in ms, by second |
|---|---|---|
| Uploads at 15 Mbit/s | 2.3 s | 40, 2,417, 1,974, 988, 90 |
| Runs for a fifth of the time | 1.6 s | 29, 402, 387, 43, 41 |

On a quiet machine, three runs that overloaded every leader's 1 Gbit/s caused no hand-over. On the busy one, three at 100 Mbit/s held 12 auditions, and caused none.
An earlier run there, with the relay's first timing and a load average of 217, did change one leader. We did not keep the reason.
A disk with syncs of 20 ms, and processors, disks or distances that all three share, were tried only in the simulator.

## Who is last

Each member notes whose signature of a round reaches it last, and how long after the one before. That gap is what the round would gain if that member were faster.
It costs one map look-up for each signature, and no message.

## A link that is thin only toward other firms

Pings to mates do not pass that link. A round trip to a peer does, but cannot tell whose upload is full. So each peer times the leader's pings one way, against the least
difference of the two clocks that it has seen, and says so in the `Hearing` that it already sent every 100 ms. The leader goes by the lowest answer, so one liar among several peers changes nothing.
The follower then auditions with five calls to the peers, which also gives a pair its audition. A call takes four round trips, so a leader must lag by about 16 of those to lose.

With real processes, 8,000/s and 10 Mbit/s toward peers (`uplinks.py --spare-mates`), a new leader came after 1.3 s. We had expected none from the build before, but it took 1.4 s,
as the queue had grown until the peers seemed cut off. The new rule is for a link that is slow and never silent, which the simulator's script has.
A process test now hands over for syncs of 40 ms too.

## The change of leader that nobody had explained

A leader now logs why it stops. We overloaded uploads of 100 Mbit/s with all nine nodes on one core. Of 39 auditions in eight runs, one was won.
We found one way for that to happen, by reading. The leader's bytes were counted as sockets took them, over 600 ms, and a socket takes megabytes at once and then nothing while it drains.
A follower easily doubles such a lull, and the rule that repeats an audition when the bytes have halved picked just those lulls. The count now covers 3 s too, and the higher rate applies. A unit test has such bursts.

**That did not end it:** 1 of 60 auditions was still won. On one core the processor is short, not the link, and a spinning follower can get twice a leader's share by luck.
"Measure a lagging leader's processor time over three seconds too" gave 0 of 71, which is too few to tell apart. But a leader that ran for a fifth of the time then stayed for 6.3 s in one run
on busy cores, where 1.6 s had been measured, so we took it out. A needless hand-over costs under 0.1 s on a calm head, and that node is not chosen again for slowness within 30 s.

It need not be luck. A leader often sleeps until its peers answer, so on a crowded core it uses less than its fair share, while a thread that spins gets all of its own.
The leader now also reads how long its voting thread has waited for a core. If that is over a quarter of the time, the follower must get 80% of a core, which no crowded one gives.
Eight runs on one core each then held 51 auditions, and none was won. That is too few to tell from 1 in 60, so the evidence is the rule and its unit test.
The price is that a crowded leader is no longer replaced by a follower that is only less crowded.
Our first threshold was half of the time that the thread ran, which any thread on a busy host passes. With it, a leader with a thin download stayed through two auditions at a load average of 150, though we did not trace why.

## A download that is thin only from other firms

`Hearing` now goes both ways wherever one side is a group, and also for beats. So each peer pings a leader every 100 ms, and the leader times those pings as peers time its own.
It lags if they are late from every peer, and the follower's calls then ask for twice the bytes that the leader receives. Counting beats also covers a thin upload of a member with no transfers of its own.

We thought of going by the latest peer, which would also see a router that queues each flow apart. But then every group would add an audition to the load of any peer whose upload is full. [A small and rare one](../bugs/a-thin-link-to-one-peer.md) came later.

The test for "no hand-over if all three have that download" failed for another reason. A pong waited behind the peer's other messages, so the path seemed cut, and a follower's empty link reached the peer at once.
The simulated group changed its leader every 3 s. A pong now gets three times the measured queue longer, and 2 s at most.

With real processes at 8,000/s and 10 Mbit/s from peers (`uplinks.py --spare-mates --download`), one audition brought a new leader after 1.4 and 1.2 s, at a load average near 70. With the final threshold, and near 90, it took 1.5 and 2.9 s.
The build before also got one after 1.2 s, as the path seemed cut, and then two more.

## What is left

- A slower processor that gets as much time is not noticed.
- A slow leader hands over its queue too, so the longest wait is near the time to the hand-over.
