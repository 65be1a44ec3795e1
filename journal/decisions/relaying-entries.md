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

## Results

Three members were offered 330,000/s for 5 s on 32 quiet cores, with each node's upload capped at 1 Gbit/s by `scripts/uplinks.py`.

| | Thousands saved a second | Bytes for each |
|---|---|---|
| Lone members | 322, 325, 320 | 215, 213, 214 |
| Groups of 0.7.0, one run | 102 | 1,241 |
| This release without relaying, one run | 128 | 984 |
| With it | 194, 198, 184 | 574, 569, 601 |

**That is 57 to 61% of what lone members saved, and the goal was 80.** Their true peak may be higher still. This workload's transfers take about 320 bytes, not 232.
So a leader that uploads each once needs 535 bytes, which allows 233,000/s, or 72%. We reach 79 to 85% of that limit, and no tuning of this design can meet the goal.

## The second design: packing

Most keys in a round are those of a few custodians. So frames of 16 KiB or more that a link's task sends are now packed with LZ4. We took that for its speed, and as
`lz4_flex` was in the build already. The voting thread packs only what is left over when a link returns to it.

These are single runs of 4 s, as above, with the variants in `969a8830`. Lone members saved 314,000/s of 400,000 offered, with 225 bytes each.

| Groups | Offered 330,000/s | Offered 260,000/s | What 1 Gbit/s allows, by the fewer bytes |
|---|---|---|---|
| Relaying alone | 186,000/s, 632 bytes | | 198,000/s |
| The same with **no cap at all** | 202,000/s, 608 bytes | | |
| Packed between mates | 192,000/s, 516 bytes | 216,000/s, 452 bytes | 277,000/s |
| And the leader's slices to peers (kept) | 217,000/s, 390 bytes | 214,000/s, 382 bytes | 327,000/s |

**That is 69% of lone members, so the goal of 80 is still missed, but no longer for the upload**, which is two thirds full. We had never run groups without the cap.
Nine nodes fill the machine's processors, as each follower runs every round and writes its history. Packing took about 3.5% of a profile of that machine.

Lone members pack nothing, as their processors fill before their links. A receiver refuses a frame that would grow more than fourfold, and a sender leaves such a one as it is.
Packed lengths tell an eavesdropper roughly how often keys repeat among a hundred or more transfers. Light rounds are not packed.

## What is left

No run has had a machine for each node, which is what would show the 327,000/s.

A follower could send the member's own lane to its peers, which would take another third off the leader. Followers have no lasting links to peers, so that needs a change of protocol.

A transfer that waits long enough to be answered `pending` is sent to the followers for that, and again in its round. Under overload that is the leader's whole lane.

## Packing a slice once

Each link's task packed the leader's slices for itself, so a leader with 15 peers packed each 15 times. Trials with three members had hidden that. Now the first link packs a slice, and the others send its bytes.

One group and seven lone members shared six cores of a busy Zen 5, and the group had 30% of the traffic. Packing took 7.2 and 9.6% of its leader's processor time before, and 4.0 and 3.8% after. What is left is mostly the entries for its follower.
The rates of those runs followed the machine's other work, and show nothing.

The rest of a leader's profile is as flat as a lone member's. On sixteen machines, groups saved about 80,000 a second with three nodes on each. Two of those machines had three leaders each, and five had none. Those two were the slowest, and every machine wrote about 200 MB/s.
So that figure is of the placement more than of a group. No run has had a machine for each node with this release.
