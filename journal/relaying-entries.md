# A leader uploads each round once

## The problem

With three members, a lone node uploads 155 bytes a transfer: its third of the traffic, to two peers. A leader uploaded 952, as every round went to both followers.
At 1 Gbit/s that allows 131,000 transfers a second.

A leader must get each of a transfer's 232 bytes to some follower once, so the least is about 390 bytes, and 320,000 a second.
Only peers that sent their lanes to followers too could lower that, and it would double what they upload.

## Options

| Option | Result |
|---|---|
| Leave out the ids and debits that a follower can work out | Kept. It came with [the log's short form](bytes-to-disk.md), and saves about 100 bytes for each follower |
| One follower passes heavy entries on to the other | Kept |
| Each follower gets half, and they swap | Not built. The leader uploads the same, and every commit would need both followers |
| Send to one follower, and let the other fetch | Not built. The group would have no slack under load |

Only the bytes are relayed. Raft's message still comes from the leader, in order, and waits for them, so the consensus and its model are unchanged.
Light entries go to both, as the faster of two disks is worth more than their bytes. When an upload fills, rounds grow until they are heavy, so no rate needs measuring.

## What failed

The far follower asks the leader when bytes are late, and the leader then sends to both for a while. We first timed each entry from its announcement.
But announcements are small and overtake the queue, so a full upload made everything late, and the leader answered by sending twice as much.
With uploads of 100 Mbit/s on a busy machine, one run each:

| Offered | Timed from the announcement | From the head of the queue, and by size |
|---|---|---|
| 24,000/s | 7,700/s, 1,382 bytes | 11,900/s, 942 bytes |
| 40,000/s | 9,600/s, 1,369 bytes | 19,100/s, 619 bytes |

Light entries between heavy ones still went to both in those runs. They wait behind the heavy ones anyway, so they are now relayed too.

## What is left

A transfer that waits long enough to be answered `pending` is sent to the followers for that, and again in its round. Under overload that is the leader's whole lane.
