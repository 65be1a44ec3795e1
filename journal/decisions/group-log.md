# How a group's followers get their data

## The problem

A follower must be able to lead within a fraction of a second, so it needs a current state. It must also hold every record
that makes a signature safe, before that signature leaves. Those records are small, but a round's transfers are not.

## Options

Only the chosen one was built. The others are reasoned, from its measurements and from a lone member's.

| Option | For | Against |
|---|---|---|
| **Ship the member's log** | One stream. A follower has exactly what the leader signed, and checks no signature again. | The leader sends each round twice more. |
| Replicate only votes, and feed followers from peers | Spares the leader that traffic. | Each peer sends its part to 45 nodes in place of 15. Followers must check what peers send, which is most of a member's CPU. A lying peer can feed the leader and starve its followers, and the member could then not show a round that it signed. |
| A separate Raft log, applied to the member's | The library as it is meant to be used. | Two writes of every round, and two logs to prune and mend. |
| Opaque Raft entries inside the member's log | One write. | Every reader of the log would have to unwrap them and know what is committed, and a lone member's folder could not become a group's. |

The second fails on safety before it fails on cost: nothing in a group may rest on what peers do. Its cost can be worked out. With three groups at
200,000/s, a leader spent 4.9 cores on signatures, of 6.8, and a follower took 1.1 in all. Followers that checked would raise a group from 9 cores to
about 19. The leader would be spared only the sending, on network threads that took 0.45 of a core against a lone member's 0.31.

On one host of a run with 16 groups at 20,000/s, the busiest member's leader used 115% of a core, and two followers 45% and 42%.
That is one reading of `top`, on a slow host.

A follower decodes each entry, and encodes it again for its log. Appending the leader's bytes was not built, as a profile left little to gain.
With three groups at 20,000/s a leader took 0.56 of a core, and a follower 0.21: execution 32%, checkpoints 26%, history 15%, the main loop 10%.
The network's and the log's threads took 15% together, with TLS and the writes, and only they decode and encode.

## What was built

Raft's storage holds only the term of each entry. The records go straight to the member's log, with a mark that gives their
position. Raft cuts off a log's tail, and the member's log only appends. So a follower joins each leader with an *image*,
which rewinds its rounds and replaces its facts in one append, and then takes entries as they come.
A long backlog goes ahead of it [in portions](group-speed.md#a-follower-that-returns).

Followers run only certified rounds, so a rewind seldom costs a reload. A new leader runs the few that are left.

## What went wrong

The simulator found all of these. None broke safety, and each stalled a node or a call for good.

| Fault | Mend |
|---|---|
| A follower that was far behind aimed at the newest certificate that it knew, from the ledger. No node of its group had that checkpoint yet, and its retries fell in step with its changes of source. | It aims only at what its leader has run. |
| With no leader, a follower never ran logged rounds that only the ledger's certificate covered. | It runs them. |
| A change of role after the head had settled dropped a client's call. | Calls go out again at each change of role. |
| A node on an old disk, both of whose mates had since been replaced, took no link from either. | It hears a stranger's list of retired names before it hangs up. |

Real processes found two more:

| Fault | Mend |
|---|---|
| A follower whose link to the leader was replaced waited for entries on a stream that had ended, and the group still reported slack. The simulator had required only that the head saves. | It joins again. The simulator now requires every node to be level at the end. |
| Two disks were empty, and rot had left the third with only a checkpoint. That node won. The others could not verify its checkpoint, so it could not commit, and so could not ask its peers. | They take it [on that node's word](group-rules.md#a-leader-with-only-a-checkpoint). |
