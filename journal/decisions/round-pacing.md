# When to seal, and when to send votes

## The problem

A round costs each member three broadcasts, two syncs and several signature batches, however few
transfers it holds. Rounds that are too frequent use up the processors; rounds that are too rare add
their spacing to every wait. Between distant sites a second question matters more: whether a member must
*see* a peer's seal before making its own, which adds a fourth one-way delay to the three that the
protocol needs.

## Options

All were built side by side in `9f5f32e`, and the losers removed afterwards.

1. **Common tick.** Each member predicts when the earliest member will next seal, and seals then.
2. **On sight.** A member with transfers seals when its own tick is due; the rest follow when they see it.
3. **Sequencer.** Only member 0 starts rounds. This is not a full sequencer: the others still send seals,
   because headers take their ledger height and proposals from all of them. A real one would save those
   messages, but not the delay.
4. **Votes ride seals.** With 1, signatures and holds wait for the next seal, so that a round needs one
   message to each peer instead of three.

We first meant to estimate each peer's clock offset for the common tick. It turned out not to be needed:
a seal's arrival time less half the best round trip already says when its sender ticked, on the
receiver's own clock. Wall clocks that differ by 50 ms, or jump, therefore cannot affect pacing. Using
the *best* round trip keeps members from hurrying each other along, as the estimate is never too long.

## Numbers

16 members on one machine, p50 / p99 in ms. One run of 5 or 6 s a cell, so differences under about a
fifth are noise. Zen 4 is a 32-core machine with a light soak test beside the run. Zen 3 is a 32-core
machine without AVX-512, measured before the other tuning.

| | Common tick | On sight | Sequencer | Votes ride seals |
|---|---|---|---|---|
| One site, 20,000/s, Zen 4 | 11.4 / 21.4 | 10.1 / 25.6 | 11.6 / 21.8 | 13.7 / 28.0 |
| One site, 20,000/s, Zen 3 | 36 / 62 | 39 / 62 | 41 / 75 | 39 / 65 (41 / 63 without, at its tick) |
| Three sites, 20,000/s, Zen 4 | 105 / 141 | 109 / 133 | 126 / 148 | 106 / 139 |
| Three sites, 2,000/s, Zen 3 | 109 / 132 | 126 / 148 | 130 / 152 | not run |

## What we got wrong

- We expected riding to cut the CPU by a third. It gave 50.2 µs a transfer against 51.6. The processor
  time that it freed went into more rounds (1,769 against 1,281, with a window of four rounds against two), and
  each vote then waited about 0.8 ms for its seal.
- We expected the tick to set the pace. On one machine the window of unsaved rounds does: a save takes
  several ticks, so members seal when a round is saved. That is why the three ways tie at one site.
- The slowest member used to check a full set of votes *before* its own message left, because one poll
  did both. Everyone waits for exactly that member. Checks now run after the flush (`276f445`).

## Decision

The common tick, with votes sent at once. It ties at one site, and has the lowest median between sites in
both rows. Its lead is clear only at the lower rate: at 20,000/s on sight came close, and had the better p99.
Our guess is that all 16 members then have transfers at every tick, and so seal unprompted anyway.
The sequencer costs a delay between sites and wins nowhere.

## When the next round starts

A window of two unsaved rounds left each member's thread 60% busy, and every stage waited for the slowest of 16 such
threads. So we tried tying the next seal to a step of the round before. The settings are in `8bba9e8`. These are single
runs of 7 s on Zen 4, with 400,000 entries, and they tell little apart but the CPU.

| The next round starts when this one is | Rounds in 9 s | p50 / p99, ms | CPU, µs a transfer |
|---|---|---|---|
| (Any time, with two unsaved) | 2,690 | 7.3 / 13.0 | 55 |
| Signed | 3,690 | 7.0 / 11.7 | 58 |
| Certified | 2,490 | 7.0 / 12.5 | 55 |
| **Held** | 2,260 | 6.6 / 11.5 | 51 |
| Saved | 1,740 | 7.1 / 13.2 | 46 |

In four runs each, taken in turn, *held* gave p99s of 10.3 to 10.7 at 50 to 52 µs, and the old window 9.9 to 12.0 at 54 to
58 µs. We chose *held* for its steadier tail and lower cost: the seal and the hold leave in one write. We had expected
*signed* to win clearly, as it merges two syncs and two batches of votes in every beat. The beats only got longer.

## Between sites

The window allowed for 1.5 round trips of a member's own slowest link. **That was a bug.** A member between two sites
saves only after signatures have crossed the link between *them*, so its window was always full, and it sealed on sight.
The last seal of a round came 11 to 13 ms after the first. With 2.5 round trips, it comes after 1 ms.

That alone made the waits worse, because more rounds now ran. Three sites, 20,000/s, p50 / p99 in ms, single runs:

| Tick, ms | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Old window | 103 / 132 | | 100 / 117 | | 100 / 107 |
| New window | 107 / 122 | 104 / 114 | 101 / 111 | 100 / 109 | |

So the tick is 5 ms once a peer is 15 ms away. The gain is the tick's; the wider window is kept because without it the
result depends on which member happens to be throttled. A tick in proportion to the round trip would differ between
members, and each predicts its peers with its own. Telling each other would need a new message.

On separate machines with a tunnel of about 2 ms, fewer rounds were better too: 19 / 30 with a tick of 6 ms, 23 / 36 with
2 ms, and 27 / 43 with eight rounds open. We did not tune to that, as its cost for each packet is unlike a real network's.

## The rules as built

A member with something to say seals at once if a tick (2 ms) has passed since its last seal. The
others seal when they see that seal. Under steady traffic they no longer wait to see it: each works
out from arrival times and round trips when the earliest member will tick, and seals then too. Saving
then takes three one-way delays instead of four. Wall clocks play no part in this.

A member starts a round only once the certificate of the one before is on its disk, so its seal and its
hold leave together. When processors or disks are slow, rounds therefore grow instead of queueing.

| Exception | Then |
|---|---|
| Links take time | As many more rounds may be open as there are ticks in 2.5 round trips of the slowest link. |
| A peer is 15 ms or more away, there and back | The tick is 5 ms, and longer past 160 ms. |
| A member has a quarter of a part waiting | It seals at once, with up to 8 more rounds unsaved. |

## What limits three sites

Seals, signatures and holds each cross the 60 ms link one way, so a save takes 90 ms and up to 1.5 of jitter. The goal of 105 at p99 leaves 13 ms for the tick and all
the work. On 32 cores without AVX-512, sixteen members take 121 / 142 ms. We tried a longer tick, for fewer rounds, and streaming a lane early in the tick, so that peers check it ahead of
the seal. The variants took turns of 2 s in one run ("Let ticks between sites take turns"). These are medians of each turn's p50 / p99, at 20,000/s:

| Tick, ms | 5 members | And streamed early | 16 members | And streamed early |
|---|---|---|---|---|
| **5** | 101 / 107 | 101 / 107 | 157 / 249 | 158 / 198 |
| 7 | 102 / 110 | 102 / 110 | 145 / 188 | 150 / 187 |
| 10 | 105 / 116 | 104 / 115 | 151 / 204 | 155 / 195 |

The host withheld about a core during these runs, and the columns of 16 show little but that. Single runs on a calmer one gave 138 / 173 as it is, 141 / 194 with a tick of 3, 124 / 152
streamed early, and 119 / 139 with a tick of 7 too. But the unchanged product also gave 121 / 142, so those prove nothing either.

**The limit is this machine's processors, and not the window or the tick.** Five members, which have cores to spare, come within 2 ms of the goal, and lose 1.5 to 2 ms for each
further one of tick. Sixteen keep 23 cores busy, and each of the three exchanges then takes 35 to 43 ms in place of 30. Nothing was changed: a longer tick might help a starved machine,
and would cost every other. Sixteen members on separate machines were not measured.

## Between machines, at 20,000 a second

On 16 machines of 8 cores, the p99 was 6 to 27% above 0.5.0's in three pairs of runs, with the voter 60% busy and five cores idle. So we guessed that
the voter should shed work, or that rounds should be fewer. Variants took turns each second in one run, with the switches of the commit "Add switches for
pacing between machines". These are medians of about ten seconds each.

| Variant | p50 / p99, ms |
|---|---|
| As it is | 30.7 / 46.8 |
| Votes checked on the pool | 34.2 / 52.8 |
| And nothing else done in place either | 32.4 / 50.3 |
| 0, 1 or 4 more rounds open for the network's delay | 29.7 / 46.2; 31.6 / 50.6; 33.9 / 50.1 |
| A tick of 5 or 8 ms, with 3 more open | 31.6 / 47.9; 30.7 / 44.4 |
| Nothing in place, with that tick of 5 ms; with 4 more open | 36.4 / 54.8; 31.0 / 49.1 |
| Streaming in pieces 8 times as large | 31.3 / 47.4 |

Both guesses were wrong: every hop to another thread cost more than it freed. Nothing was changed. One suspect is untested. The voter now makes its 15
writes one after another, and a write into these tunnels is slow, where 0.5.0 spread them over four threads for a quarter more CPU.
