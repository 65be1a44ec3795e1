# Sixteen members on one machine

## The problem

The target for `busy-head.toml` on one 32-core machine is a p99 of 12 ms. On Zen 3 the
[baseline](../baseline.md) gave 85 ms, and the first changes below gave 45, or about 21 on Zen 4.
[A second pass](#the-second-pass) went after the tail.

Pairs below are p50 / p99 in ms, from runs of 5 or 6 s with 200,000 to 400,000 entries. They are single runs on
Zen 3, which has no AVX-512, unless marked. `scripts/trial.py` made them. The variants are environment settings in
`543f9b9`, and `0dd2ae0` removed them.

**The host's noise was larger than most effects.** It withheld 0 to 9 cores, and the wait followed that closely:
one setting gave 28.5 / 46.8, 40.1 / 70.8 and 24.1 / 46.1 with 1.7, 3.9 and 0.1 cores withheld.

## Where the time goes

From one stage at the slowest member to the next, medians in ms:

| | All sealed | Checked and run | Synced, signed | Certified | Synced, held | Saved | Wait |
|---|---|---|---|---|---|---|---|
| Zen 3, before | 3.3 | 7.6 | 2.8 | 5.4 | 3.1 | 6.3 | 38 / 62 |
| Zen 3, after, with `cores = 3` | 1.4 | 4.2 | 2.2 | 2.2 | 2.2 | 2.6 | 21 / 33 |
| Zen 4, after, members pinned | 0.7 | 2.2 | 1.2 | 1.3 | 1.3 | 1.4 | 11.4 / 21.4 |
| Zen 4, after, data in memory | 0.6 | 2.0 | 0.4 | 1.2 | 0.4 | 1.3 | 8.0 / 12.5 |
| Zen 4, a lone transfer | 0.5 | 0.5 | 1.1 | 0.7 | 0.8 | 0.6 | 4.6 / 7.9 |

The Zen 4 runs had a 2.5-core soak test beside them, and their stage logs cost a little too.

- **Zen 3 runs out of processors.** About 20 cores are busy, over half of that in curve arithmetic, and all members
  check the same round at the same moment. With data in memory the wait was still 23 / 40.
- **Zen 4 is held by the shared disk.** It takes 33,000 writes and 540 MB a second. On the Zen 3 machine, a
  24 KiB write and sync took 0.22 ms alone, and 1.0 ms (p99 2.3) with 16 writers.

## What was kept

| Change | Evidence |
|---|---|
| Checks of over 12 transfers leave the member's thread | All checks on it: 60 / 163. None: 26 / 46. Every vote had queued behind some other round's batch. |
| Two unsaved rounds, not four | 28 / 75 against 42 / 76; on Zen 4, a window of three gave 11.7 / 28.5 against 11.4 / 21.4. The first pair is confounded by the host (2.2 against 3.6 cores withheld). One round tied on Zen 4 (11.8 / 20.9), but overlaps nothing. |
| A round is checked in about four batches | The check stage took 5.8 ms with two, and 4.1 with eight. Four is a guess between, as each batch has a fixed cost. |
| Decompressed keys are cached, without AVX-512 | 17.0 µs a signature against 23.7 to 24.0 in batches of 16, and 15.6 against 22.5 to 22.9 in batches of 64 (three runs, every key cached). It costs up to about 15 MiB, and 50 lines of our own around `curve25519-dalek`. |
| Link-time optimisation | An idle member takes 16.0 to 17.0 MiB against 18.6 to 19.5. A release build takes about 5 minutes against under 2. |

CPU for each transfer did not fall: what the cache saves goes into more rounds and smaller batches.

Four more were kept on reasoning, with no gain shown beyond the noise:

- Transfers are streamed once an eighth of a usual round is ready.
- The spare segment is zeroed in step with the log, not in one burst.
- Segment sizes differ between members, so that they do not all write an index at once.
- A checkpoint overwrites an outdated one. Over 80 s the p99 was 76 against 106, but the host withheld 1.4 cores
  against 2.8, and neither run's series showed a clear spike at checkpoints.

## What failed

| Guess | Result |
|---|---|
| Overflow checks slow the curve libraries | Turning them off gained under 5%, within the noise. |
| A tick that stretches with the time to save | 36 / 61, 41 / 73, 33 / 56 against 34 / 63, 43 / 75, 30 / 50. No better on Zen 4. |
| Each member on cores of its own | No gain under load. A lone transfer went from 9.7 to 6.6 ms on Zen 3, and from 4.6 to 5.1 on Zen 4. |
| No zeroing of segments | A third fewer bytes. On Zen 3 the p99 was 40 to 46 against 56 to 73, but always on a calmer host; on Zen 4, 22.3 against 21.4. These file systems have no journal, which is what zeroing is for, so it stays. |

## Memory

With glibc's allocator and 2 million entries, a member took 252 MiB when idle, and levelled near 370 within a minute
at 20,000/s. Offered 80,000/s for 20 s, the head saved 39,800/s and the largest member reached 429 MiB.

## The second pass

All on Zen 4, with the settings in `8bba9e8`. A round's stages had p99s of 3 to 4 ms at its two syncs, against 0.9 ms for
16 writers with nothing else on the disk. So the tail was background writes. Every member wrote its checkpoint pieces
after the same round, 2.5 MB at once, and zeroed 500 KB at a time.

| Change | p99 in ms, in runs of 7 or 8 s | Kept |
|---|---|---|
| Before | 14.5, 14.2, 15.5 | |
| [Another rule for starting rounds](round-pacing.md#when-the-next-round-starts), with [presumed signatures](presumed-signatures.md) | 11.5, 11.5, 12.8 | The first |
| Members take turns at checkpoint pieces, and upkeep does less at a time | 10.6, 10.7, 11.0, 11.3 | Yes |
| Those writes wait for the lull between two rounds' syncs | 10.6, 10.7, 10.3, 10.7; the p99.9 fell from 13.6 to 12.5 | Yes |
| An idle member checks each vote as it comes | A lone transfer's p50: 4.0 and 3.8, against 4.1 and 4.1 | Yes |

| Guess | Result |
|---|---|
| A member that spins for 1 ms before it sleeps saves the wake-ups | Votes were exchanged in 0.4 ms, not 0.6, but syncs took 1.6, not 1.0: p99 13.9 to 15.1. The spinning seems to take processors from the virtual disk. |
| `O_DIRECT` shortens syncs | The slowest of 16 writers took 0.60 ms, against 0.62. In the node, 13.6 against 13.2. |
| Zeroing is wasted without a journal | Without it that sync took 0.93 ms, and the p99 was 14.4 against 13.0. Reserving the space instead gave 0.90. |
| Small checks should leave the member's thread too | 10.1 to 11.5, with a median 0.5 ms worse. |
| Huge pages | 18.0 against 16.1, in a noisy pair. |

A build without link-time optimisation had once given 30 / 62 ms. That was the build: the same commit with it gave
8.4 / 15.5. Without AVX-512, sixteen members need more than 32 cores.

## The third pass

On Zen 5, first on a crowded host and then on a calm one. The settings are in `07c62b6`.

**The host decides more than any setting.** The same release gave a p99 of 27 to 46 ms on the crowded one, and 17 there with
its data in memory. Sixteen bare processes that only exchanged three messages and synced twice took 3.8 ms, 3.0 of that in the
syncs. Writing fewer bytes did not help: with no zeroing the p99 was 34 to 38, and with no checkpoints 29 to 30. So that disk
was slow for each operation.

The calm host showed what noise had hidden: every run, however short, had a p99.9 of 19 to 32 ms. Setting the stage logs beside
`perf trace` showed all 16 members syncing a partial checkpoint at the same instant.

| Cause | Change | Result |
|---|---|---|
| Transfers earned checkpoint pieces even while there was no checkpoint. So each began with the largest job allowed, at every member at once, past the turns that they take | Nothing is earned until the state is frozen | p99.9 in runs of 6 s: 8.8, 9.1, 10.8, though with half the entries |
| A pause's backlog earned 200 pieces, more bytes than the backlog itself | Pieces that are written during the stall count towards it | Backlog saved after 165 and 168 ms, against 175 and 187 |
| A lane was streamed after two ticks with no seal, which is less than many rounds take | Eight ticks | p99 10.4, 8.4, 8.5 against 12.1, 10.6, 8.3. The host was growing calmer, so this is weak evidence |

| Guess | p99 in ms, three runs of 6 s in turn |
|---|---|
| Two batches a round, not four | 7.6, 8.9, 7.4 against 7.5, 8.1, 8.4 |
| Up to 24 transfers checked on the member's thread, not 12 | 8.0, 8.2, 7.7 against the same |
| No extra open rounds for round trips under 3 ms | 10.2, 10.6, 10.5 against 12.1, 10.6, 8.3 |
| A tick of 3 ms between sites, not 5 (one run) | 100.8 against 100.7, for a quarter more CPU |

Stalls remain now and then, in which every member's sync is slow at once. We traced two. In one, of about 20 ms, all members were deleting
an outdated checkpoint, which happens only if checkpoints follow each other closely. The other, of 100 ms, had only the usual
writes beside it, so we suspect the host's disk.
