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

## Open

One run of `short-faults.toml` with passing on forced, on a badly overloaded machine, ended with 18,012 transfers unsaved, and failed the audit for rival
pairs with no winner. Two later such runs passed the audit. We suspect the overload, and did not prove it.
