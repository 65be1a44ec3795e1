# Lanes sent direct, or passed on by peers

## The problem

A member sent each of its clients' transfers to 15 peers. With 30% of the traffic, that is 1,450 bytes of upload for each transfer that the
head saves, or 4.6 Gbit/s at 400,000 a second. On one cluster the bare message pattern collapsed at 250,000 when lanes went direct, and kept up
when peers passed them on.

## Options

1. **Direct.** One hop, and an upload that grows with the lane times the peers.
2. **Always passed on.** Each peer gets a slice and forwards it. Uploads are even, for one more hop and more messages.
3. **Passed on only while a lane is heavy and the lanes are uneven.** Chosen. Even lanes already load every upload alike.

All three are in the product, as `Tuning::relay_above_bytes_per_s`, so no commit holds a loser.

## Where to switch

The busiest upload in bytes for each saved transfer, with 16 members on one machine, in one or two runs each. The rate was 20,000 a second,
with the threshold divided by 20 to stand for 400,000. The threshold is a lane's bytes a second, times its peers.

| Busiest member's share | Direct | 400 MB/s | 200 | **100** | 50 | Always |
|---|---|---|---|---|---|---|
| 30% | 1,451 to 1,502 | 808 | 586 | **440 to 446** | 396 | 342 |
| 90% | 3,712 (overloaded, and partly passed on) | | | **362** | | |
| Even | | | | **327** | | 350 |

100 MB/s is the highest that meets the goal of 500 bytes, and it leaves 20,000 a second direct. With 4 members and 90%, 862 bytes fall to 318.

## On separate machines

Sixteen machines of 8 cores, offered 330,000 a second, one run each: 246,000 saved with lanes passed on, and 232,000 direct.

We had expected far more. That cluster's network carried the busiest upload, and [the slowest host's processors](following-the-peak.md) were the
limit either way. Passing on should matter most on a thinner link, which we did not measure.

## A false alarm

One run of `short-faults.toml` with passing on forced, on a badly overloaded machine, ended with 18,012 transfers unsaved, and failed the audit for rival
pairs with no winner. Repeated on 4 cores, it had 3,851 such pairs: the driver had never sent 3,831, and 20 were refused on both sides. The audit now calls that a missed limit.

## The rules as built

| Route | When | What is sent |
|---|---|---|
| Inline | Up to 32 KiB at once | The chunks, to every peer, in order with the seal |
| Direct | More than that | An *announcement* of each chunk's hash and size, and the bytes in *slices* of about 32 KiB, both to every peer |
| Relayed | The lane would take over 100 MB/s of upload, the head has 4 members or more, and some lane has 1.5 times the mean | The announcement to every peer, and each slice to one *relay*, who forwards it to the others. Peers take turns |

With 16 members, a lane is relayed from about 20,000 transfers/s. Each member then uploads about one copy of all relayed lanes.

Slices need no order with any other message, and a seal may arrive before its chunks. A relay forwards at once and unchecked, so
nobody trusts it, and nothing that it forwards is held against it.

| If | Then |
|---|---|
| Bytes come before their announcement | They are kept unchecked for a second or two, up to 2 MiB from each sender. |
| A relay's bytes are not the announced ones | No signature in them is checked, and the author is asked for the chunk. False bytes from the author cost it its link. |
| A chunk is 90 ms late, or 360 ms while its relay delivers others; longer on slow links | The author is asked. It owes the chunk until the round is certified, and without it owes the `seal`. |
| An author is asked for a chunk | It passes over that relay for 10 s. At most a quarter of the members are passed over at once. |
| An author's link ends | Its announcements are void, and so are its seals from the first that lacks a chunk. Only whole parts are handed back. |
| An author has more passed on than it puts in rounds | A relay stops at that author's share of 96 MiB. A new link renews none of it. |

A member streams at most 6 MiB ahead of its seals, and drops the link of a peer that sends more. It checks at most
8 MiB from one peer at a time, and meanwhile stops reading that peer's slices.
