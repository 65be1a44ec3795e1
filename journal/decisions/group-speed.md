# What makes a group slow

## The problem

A calm head of groups had 2.3 times the p99 of lone members, where the goal is 1.3. A hand-over added 70 ms, against 50. And one run
never recovered from a fault. All figures are from one virtual machine with 32 cores and one disk. Pairs are p50 / p99 in ms.

## Where the time goes

Eight members at 20,000/s, with 400,000 entries. A round's stages are medians at the slowest member.

| | Checked and run | Synced, signed | Synced, held | Wait |
|---|---|---|---|---|
| Lone | 2.9 | 1.2 | 1.5 | 12 / 19 |
| Groups | 6.9 | 4.4 | 4.7 | 30 / 52 |
| Lone, in memory | 2.5 | 0.4 | 0.6 | 9 / 14 |
| Groups, in memory | 4.3 | 1.6 | 3.3 | 18 / 28 |

We had blamed the shared disk, but the ratio is 2 without it. The leader's sync and its send do overlap, and each durable step is one sync at
each node. But the step wakes six threads, where a lone member's wakes two. The second step was slower, as a follower ran the round before it wrote
the certificate. And slower steps make larger rounds, which take longer to check.

## Options

The variants are in "Add switches for a group's replication". Each cell is one run of 5 s, and runs of one variant differ by up to a fifth.

| Change | Wait; unchanged 30 / 52 and 28 / 44 | Kept |
|---|---|---|
| A follower runs rounds off its main thread | 27 / 44 | Yes, though within the noise |
| And in batches of 20 ms | 28 / 47 | No |
| One more open round | 21 / 35, for 3 more cores | Yes, in a head with a group. Lone members gained too in one run, and were left alone |
| Two more, with other changes | 21 / 41, where one gave 20 / 35 | No |
| One follower gets its entries in bundles of 15 ms | 28 / 46. With 16 groups and other changes, 25 / 54 against 34 / 65 | No. It spares shared hardware, but the faster of two followers would no longer hide a slow sync |
| Links within a group on the voting thread | 24 / 39 and 31 / 59; with the first change, 24 / 41 | No, see below |
| A follower appends the leader's bytes | Not built: its main and network threads are a fifth of its CPU at 200,000/s | |

"Serve links within a group on the voting thread" saves four of the six wakes, but that thread's work then grows with the transfers. Three runs each:

| | Network threads | Voting thread |
|---|---|---|
| Two groups' peak, in thousands a second | 277, 309, 266 | 269, 280, 275 |
| The leader's voting thread, in % of a core | 33 | 53 |
| An empty node catches up with 2 million entries, in s | 2.5, 1.9, 1.9 | 2.7, 2.7, 2.7 |

The ratio is now 1.6 to 2.4. What is left is two trips to a follower in each round, which safety needs, and their wakes.

## Hand-overs

In four traces the heir had recovered after 26 to 49 ms. But waits then stayed high for seconds, with nine rounds open. A new link was timed by
one to four pongs, under load. Their lateness passed for distance, which opens more rounds, whose cost keeps pongs late. In a head with a group, a
link now gets 32 pings, 20 ms apart, and counts after 8. With 16 groups, three killed leaders cost 151 and 221 ms, against 362 and 327. That is one
run each, and the slower fell on a host that may have been busier. Five hand-overs among 8 groups showed no gain from this alone, and took 37 to 59 ms with the other changes too.

Sixteen groups now add 41 to 58 ms. The heir must still win, dial 15 peers and recover before anything is saved. Dialling ahead was not built.

On 13 separate machines, each with three or four of the 48 nodes, one run of `failover.toml` had a calm median of 52 ms and a usual longest wait of 102. Its two faults of followers
showed 292 and 306 ms, each in a single second: 5 and 1 s after the node came back. We traced [what a leader does then](#a-follower-that-returns).

## A follower that returns

It fetches from the other follower until its leader's memory reaches back to it, and then asks for an image. So the image could be all of that memory: 512 rounds or 32 MiB.
The leader encoded it on the voting thread, and sent it in one burst through the interface that carries its votes. That happens once, as a catch-up ends, which fits a spike in a single second.

We logged each frame over 900 kB with its thread's CPU time. Three groups traded 20,000/s with 400,000 entries, in memory, while a follower was frozen for 10 s, put on an old disk, or emptied.
The first run showed nothing: its rounds were so short that no image passed 2 MB. With 16 ms between members they are about as long as those of 16 groups. Five runs of each build:

| | One image | **Portions** |
|---|---|---|
| The leader's largest frame | 30 MB; over 11 in 9 of 15 returns | 2.9 MB |
| The voting thread's CPU for one frame, at most | 34 ms | 0.7 ms |
| Longest waits while the machine was calm, where 53 was usual | 54 to 85 ms, in two runs | 55 to 89, in one |

**So waits on one machine show no gain, and the spikes are not proved gone.** Encoding explains 34 ms of 200. Sending 30 MB takes 240 ms at 1 Gbit/s, and loopback hides that.
We do not know those machines' bandwidth, and have not run there again.

A portion is 1 MiB or 16 certified rounds, and the follower asks for the next once it has synced the last. Small rounds count too, so that the simulator meets portions: 19 of its first 150 group seeds do.

| Option | Result |
|---|---|
| Encode the image on a network thread | Not built. The burst stays, and that thread also serves the follower that counts. |
| Turn the follower away until it is nearer | Not built. It can fetch only once its state has loaded, and so would count later. |
| Portions of one size | A follower with 100 ms syncs had not joined after 4 s of simulated trade. Each now also has the rounds certified since the last. |
| Portions even when no other follower counts | The simulated head waited 1.5 s for such a disk. That follower now gets the rest at once. |

Our first version had a race. A follower that asked twice could join on an image, and ignore the portion with which its leader then ended the stream. A portion now always makes it leave.

| Also suspected | Found |
|---|---|
| The leader reads the backlog from its disk | In 4 of 33 returns it served all the fetches, off its voting thread but for the encoding. Probably its link came up first, and a source keeps its turn while its replies are full. Not mended. |
| The two followers share a link or a queue | Each has its own. They share the network threads. |
| The returning node counts too early | A commit takes the faster follower, and ending a pair needs only the two. |
| The other follower serves fetches while the head depends on it | It reads on a pool of its own, and encodes one reply of 4 MiB at a time on its main thread: 0.9 ms at the median, and 9 at most. |
| Catching up is not paced | True, and left so. It takes about 130 MB/s from that follower, and writes more. On a thin link, or a disk that other members share, that may cost too. |

One run of `failover.toml` with portions had only 9 machines for the 48 nodes, so its usual longest wait was 191 ms, and ordinary seconds reached 250. The two returns cost 254 and 264,
which is 63 and 73 more than usual, against about 200 before. That is no proof, as a spike could hide in such noise. On those crowded machines a killed leader cost 594 ms and a frozen one 693.

## A head that never recovered

Eight groups at 40,000/s fell to a third of that after a fault, and waits passed 20 s. We expected a storm of resends. But the processors were
nearly idle, syncs took 1 to 6 s, and the disk wrote a flat 500 MB/s. `dd` gets 2.2 GB/s from it for 12 GB, and then 415 MB/s. So the head was over its capacity,
which had fallen in mid-run. In memory the same faults cost 344 ms at most, and 648 at 50,000/s, with about 24 cores busy.

A saturated disk saves in bursts, at less than its share. We did not trace that. Nor did we trace the 90,000/s on 48 machines: on one machine three groups
saved 192,000/s, and two groups as much as 309,000. A leader's upload, which carries every round twice, is the suspect.

A saturated disk also caused hand-overs for a slow disk, four in one run with faults. "Judge a leader's disk by its followers' worst recent pace" was meant to prevent
them, but without faults neither rule caused one in two runs each, so it was removed.

## Every fault, in releases up to 0.7.0

Longest waits in ms, with 2 million entries. Audits were clean, and no fault caused refusals.
The first column has runs of `workloads/failover.toml` on 48, 13 and 9 machines of 8 cores; only the last is of release 0.6.0, and none of a later one. The others span three runs on one 32-core machine.

| Fault | Goal | 16 members, 20,000/s | 16 in memory, 10,000/s | 8 in memory, 20,000/s | 5 on disk, 20,000/s |
|---|---|---|---|---|---|
| Leader killed | 500 | 254, 343, **594** | 98–146 | 86–100 | 85–123 |
| Frozen | 500 | 371, 416, **693** | 254–286 | 264–276 | 254–303 |
| Cut off | 500 | 359, 497, 493 | 266–326 | 264–288 | 250–284 |
| Power loss | 500 | 195, 239, 340 | 98–202 | 87–112 | 85–141 |
| Disk emptied | 500 | 367, 323, 301 | 91–118 | 89–103 | 81–136 |
| Destroyed | 500 | 201, 239, 291 | 103–146 | 82–94 | 84–102 |
| Syncs take 200 ms | 1,000 | 546, 541, 736 | 389–465 | 346–387 | 352–416 |
| Three leaders killed | 750 | 277, 374, 453 | 155–198 | 133–167 | 121–174 |
| Hand-over | usual + 50 | **134**, **156**, **304** | 81–**107** | 37–67 | 33–44 |
| Follower frozen | usual + 50 | 75, **306**, **254** | 58–87 | 36–51 | 40–54 |
| Follower on an old disk | usual + 50 | 87, **292**, **264** | 69–93 | 33–44 | 57–73 |
| Follower replaced | usual + 50 | | 67–80 | 36–41 | 45–71 |
| Usual | | 65, 102, 191 | 40–49 | 32–36 | 32–43 |

| Also | Result |
|---|---|
| 8 members offered 150,000/s, saving 83,000–97,000 | No election |
| 48 machines offered 130,000/s | About 90,000/s, in bursts: far below [lone members](../earlier-figures.md#separate-machines) |
| Idle, 3 members on a busy host | No writes. Under 0.6% of a core at a leader and 0.4% at a follower, in a `quick` build of 0.7.0; 0.6.0 took 0.45% and 0.3% |

Eight groups write 600 MB/s. That machine's disk sustains 415, and waits then reach tens of seconds.

```sh
TMPDIR=/dev/shm scripts/failover.py target/release/headwater --members 8 --gap 5 --bench=--member-cores=4
```
