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
| A plain thread that counts its looks for a late beat | A task that measures time | A node that was itself held up judges nobody. |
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

## Where a failover's time goes

One run of `failover.toml` on 48 machines of 8 cores before the changes below, and one on other such machines after. Longest waits in ms:

| | Killed | Frozen | Cut off | Power | Empty disk | Slow disk | Hand-over | Three at once | Destroyed |
|---|---|---|---|---|---|---|---|---|---|
| Before | 277 | 595 | 620 | 193 | 261 | 968 | 191 | 281 | 274 |
| After | 254 | 371 | 359 | 195 | 367 | 546 | 134 | 277 | 201 |

We traced 8 groups at 20,000/s on one machine with 32 cores, from the
debug log. These are ms, for a pause and a cut, in one run of each build:

| Step | Before | After |
|---|---|---|
| From the last save until a follower stands | 233, 216 | 176, 167 |
| The election, with its three syncs | 11, 10 | 8, 7 |
| Links and greetings | 14, 15 | 11, 16 |
| The client's first resend, after the election | 30, 20 | 23, 9 |
| The longest wait | 393, 356 | 324, 315 |

The rest is the backlog: two or three rounds of thousands of transfers. So detection was the part to cut. We had expected the links to be.

| Change | Why |
|---|---|
| A beat says when the next is due, and a follower wakes when it arrives | Ticks of its own added up to 50 ms, and waiting for the other follower's as much again. A leader may still be 150 ms late. |
| Beats every 20 ms under traffic, and 100 when idle | An idle node's wakes were half of its cost: 0.35 to 0.45% of a core before, and 0.24 to 0.39 after. On a busy host, 0.55 to 0.77 and 0.15 to 0.36. |
| A peer that is hung up on waits 150 to 300 ms | It had redialled within 20, just as the new leader dialled it. Where two dials cross, each side may keep the other link. Seen at starts; its gain was not measured. |
| The driver asks every 10 ms while an election is due | It had asked every 50. |
| A slow disk may cost 250 ms, not 400 | A hand-over costs less than the difference. The wait had been 968 ms, against a goal of 1 s. |

| Not built | Why |
|---|---|
| Securing the links to peers during the election | They are up 5 to 9 ms after it. |
| A shorter silence | It would gain 50 ms, and 100 ms had caused storms. |
| Idle beats at 100 ms with the old ticks | A frozen idle leader would take up to 450 ms to notice. |

An idle node's last write was its ledger lease, once a block. A group's node now writes that only after a save, or as it stops. The price: if
all three are killed while idle, the head waits for the next block.

## What is still open

Three earlier runs of the whole table, with 8 groups on one disk, had waits of up to 28 s. We blamed a busy host, but such waits came back
on calmer ones, [when the disk was saturated](group-speed.md#a-head-that-never-recovered).

| Seen once before | Now |
|---|---|
| Two groups offered 257,000/s failed the audit | Three runs at that rate were clean, with no election. Overloads that expect every transfer to be saved do fail, as neither of two rivals is. That may have been it. |
| An emptied disk stalled 16 members for 6 to 9 s | Not seen again: 261 ms on separate machines, and 388 on one. Its cause is unknown. |

A token's credit is kept by each node, so it starts afresh at a new leader. We expected refusals from that at high rates. One kill at 125,000/s showed none.

## Figures of release 0.5

| Setting | Result |
|---|---|
| `failover.toml` on 16 machines with 5 cores and three nodes each, over slow tunnels; one run | Overloaded before the first fault: p50 174 ms, 15% refused, and 1,438 of 4.9 million unsaved. A new leader had recovered 130 to 220 ms after a kill, a power loss or a hand-over, 290 after a cut, and 480 after a pause. |
| The same hosts with no fault | Groups: p50 72 to 102 ms. Lone members: 49. |
| 48 nodes on one slow machine, 20,000/s | p99 228 ms in one run, and storms in two. Lone members: 46 to 72 ms. |
| 4 members at 2,000/s on a busy machine; three runs | Longest waits, ms: kill 435 to 442; pause 628 to 977; power loss 418 to 547; slow disk 523 to 566; hand-over 147 to 177; three leaders 928 to 971; cut 1,554 to 3,152. |
