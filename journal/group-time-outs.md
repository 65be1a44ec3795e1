# How long a group waits for a silent leader

## The problem

A frozen or cut-off leader must be replaced within 500 ms, of which the new leader's links and recovery take 50 to 250. But a
leader that is only busy must not be replaced: a new one dials every peer, and every client resends.

A killed process needs no time-out. Its links close, and a follower stands at once.

## Options

Sixteen groups, so 48 nodes, shared one virtual machine with 32 cores and one disk. It was a slow one: lone members took 25 to
34 ms at the median there, and groups saved about 24,000 transfers/s at most. Each cell is one run's elections after the first.

| Silence; heartbeat | 100,000/s offered for 6 s, 400,000 entries | 20,000/s for 10 s, 2 million entries |
|---|---|---|
| 100 ms; 25 | 0, 2,309, 0 | |
| **200 ms; 50** | 0, 0, 0 | 531, 0, 348 |
| 400 ms; 100 | 0, 0, 0 | |

400 ms leaves too little of the 500. In the simulator, 200 ms gives waits under 300 ms for a pause or a power loss, and under
50 ms for a kill.

## What we got wrong

We expected a time-out that is too short to cost a few elections. **It costs all of them.** Once a few leaders were late, their
successors' handshakes and the resends starved the rest. In the three runs with hundreds of elections the head saved 2,000 to
8,000 transfers/s, and had not recovered when the run ended. No fixed value is safe on a machine that is starved enough.

Our first answer was to double the wait after each election within 4 s of the last, up to 1.6 s. With 48 nodes on four cores for 130 s that
cut 1,044 elections to 137, but did not end the storm. And after a rolling restart a frozen leader cost 1,614 ms. It is gone.

We had also turned down heartbeats from their own thread, because they would keep a stuck leader in office. The remedy is small: the
voting thread gives the beats a leave that runs out after 2 s.

## Heartbeats of their own

| Choice | Other options | Why |
|---|---|---|
| A second TCP connection on the group port | UDP | No new port to open, and the same handshake and relays. |
| A plain thread that wakes only for its ticks, and counts them | A task that wakes for each beat, and measures time | A node that was itself held up judges nobody. The price is up to 50 ms more to notice a silence. |
| The voting thread hears only of changes | An event for each beat | It now pings once a second, where it did twenty times. |
| Followers echo | Only pings | A leader that is heard but deaf would stay for 2 s. |
| Replication is stuck when no follower answers on the entries' link | When nothing commits for 2 s | With three slow disks every leader would be deposed before its first signature. |

Sixteen groups on four cores, offered 10,000/s with no fault; one run each, on a machine that other work loaded too. So the rates say little,
and the causes more.

| Build | Saved a second | Leaders deposed | Hand-overs: slow disk; no path |
|---|---|---|---|
| Before | 7 | 79 | 7; 13 |
| Own heartbeats | 1,624 | 29 | 15 in all |
| And silent cuts found in a second | 413 | 48 | 32; 17 |
| And waits that grow with the followers' pace | 2,545 and 1,319 | 26 and 24 | 1; 17 and 4; 11 |
| And a winner's last rounds run as a job, with waits that grow with the probe's | 4,535 | 1 | 1; 0 |

**Heartbeats were only half of the storm.** The other half was hand-overs: on a starved machine a disk or a path looks bad by chance.
The logs then showed one chain. A winner ran its log's uncertified rounds on the voting thread, for seconds. Other leaders had no link to it
meanwhile, their followers' probes got through, and eight handed over at once. Each of their heirs was stuck in the same way, and was deposed.

## A leader that is cut from the other firms

An idle leader cannot know that it is cut off, and pinging 15 peers several times a second would cost more than an idle node may.
So the peer that waits tells it, through its followers. We first meant that to be a signed message. But a knock only brings about a ping,
and the hand-over rests on the leader's own unanswered ping and its follower's handshake. So a bare connection will do: it costs an overloaded
head no handshakes, and a stranger who knocks gains a few pings a second. On loopback the head waited 0.5 s with a transfer at
that group, and 0.7 s with one elsewhere, where it had waited 7 to 25 s.

## Keeping the state through a change of leader

A leader that handed over went on running rounds that it could no longer propose. Its heir's log lacked them, so it loaded its state again:
4 times in 7 hand-overs at 14,000/s. It now stops first, and tells its heir only once the running round is proposed: none in 7.

A round that ends after its leader was deposed is set aside, and counts if the next leader logs the same header. Keeping rounds that an image
has *dropped* in the same way was not built: the state would be ahead of the log for checkpoints and certificates too.

A follower still decodes each entry and encodes it for its log. That is two copies and no hashing, so it was left alone.
