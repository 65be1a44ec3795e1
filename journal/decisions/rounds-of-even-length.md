# Rounds of even length

## The problem

[A window of two heavy rounds](a-cheaper-peak.md#what-gained-nothing) had shortened waits at 100,000 transfers a second, and was taken out because it failed a script of the simulator.
There a member that can run 3,000 transfers a second is offered 6,000, and the head must save 2,700 in a given second. It saved 2,486.

We printed each round's transfers. The slow member was never idle, so nothing was lost but evenness:

| Rule | The rounds that repeat, in transfers | The longest, ms |
|---|---|---|
| A window of one | 639, 444, 192 | 213 |
| A window of two | 992, 0, 302, 0 | 330 |

A member seals when it signs, so the gap between two seals is the time that an earlier round took, and a round holds what came in that gap. Nothing evens that out.
In an overload it gets worse, as each save frees its transfers' room at once. With a window of two, every other round was empty, so the second place overlapped nothing.

**The window of one had the same fault, and passed by luck.** We moved the counted second in steps of 20 ms, and 61 of 351 such seconds fell short.

## Options

| Rule | Seconds that fall short, of 351 | The least | The largest round |
|---|---|---|---|
| A window of one | 61 | 2,550 | 639 |
| A window of two while rounds are heavy | 167 | 2,486 | 1,023 |
| That, with its second seal no sooner than three quarters of the usual gap | 33 | 2,484 | 615 |
| Likewise whenever rounds are 8 ms apart, and for joining a peer's round too | 3 | 2,466 | 519 |
| About 100 unsealed transfers count as a backlog 50 ms after the last seal, with either window | 0 | 2,721 | 331 |
| **The same after 12 ms, with a window of one** | 0 | 2,758 | 288 |

A backlog already had a window of six, and [the headway](a-slow-member.md) keeps its rounds from getting small. So the kept rule is one more way to count as a backlog, and the window of two is not needed.
It goes by the member's own clock and its own lane, so a liar has no say in it. The old script is unchanged, and a new one counts every second.

Two caps on a parcel were only reasoned about. A share of the member's open transfers would force a queue that long at any load. What the head has lately run in 50 ms would shrink without end behind a slow disk or a liar.

## On real processes

Sixteen members shared a quiet Zen 3 with 32 cores and no AVX-512, with the data in memory. It has 45,000 a second in place of 100,000, which fills 27 or 28 cores. Each cell is one run of 6 s of a `quick` build, with nothing refused. The switches are in `cabdcac0`.

| Rule | p50 / p99, ms | CPU a transfer, µs |
|---|---|---|
| A window of one | 79 / 133, 74 / 116 | 39.9, 39.8 |
| **A backlog after 12 ms** | 61 / 98 | 41.4 |
| After 6 ms; after 20 | 68 / 109; 71 / 120 | 42.5; 40.7 |
| After 12 ms, with the window of two | 71 / 113 | 42.4 |
| After 50 ms, with the window of two; and with its seals spaced | 65 / 121; 68 / 113 | 41.7; 41.8 |

In these runs every overlap gained about a tenth of the wait, and cost about 4% of processor time, as rounds are smaller. They cannot tell the overlaps apart, so the simplest was kept.

**Three later runs went the other way.** On a slower day the kept rule had 145 / 247 and 122 / 208, and a window of one between them had 119 / 188. The host withheld 1.2 and 0.8 cores in the first two, and 0.3 in that one.
On a full machine, 4% more work can outweigh the overlap. So **no gain in the wait is shown on real processes,** and the rule stays for the simulator's seconds.

## Checks in the order of their rounds

A member that was paused checks chunks as they came, so we tried sorting those that wait by their rounds. After the last of three pauses of 2 s, sixteen members had saved their backlog in 927 ms with that, and in 715 without.
That is one run each, while the host withheld 1.5 cores, so it shows only that there is no large gain. Nor should there be: the paused member's cores are full until the last chunk is checked, in any order. It was not kept.
