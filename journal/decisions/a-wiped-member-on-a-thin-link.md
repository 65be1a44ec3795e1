# A wiped member on a thin link

## The problem

At 100 Mbit/s a wiped lone member of 0.7.0 stopped the head for 28 s, of which 19 went on the rounds after the checkpoint. The aim was 12 s.
It then filled in its history one offer at a time, so the link was idle while a peer read an offer, while the member checked it, and while it rested. The aim was 80% of the link.

## The roofline of the return

The link gives 12.5 MB/s, so 12 s buy 150 MB. A checkpoint takes 42 bytes an entry, or about 90 MB for the main job's 2 million. It is hashes and keys, and zstd made a sample of 4 MB no smaller.
That leaves 60 MB for up to a million transfers. Their signatures alone are 64 MB. **So no way that replays whole rounds meets 12 s just before a checkpoint.**

| Option | Verdict |
|---|---|
| Take the present state from the peers | 7 s, and [unsafe](a-leaner-executor.md#a-wiped-member-cannot-take-the-present-state). |
| Take it, sign on, and check it afterwards | As unsafe, as what it signs meanwhile is final. |
| A root over the entries in each header | Safe, and 7 s. Not built: every transfer would update four paths of a tree over random ids, which is several times the executor's present cost. |
| Checkpoints four times as often | About 12 s at worst. Not built: each member would write 360 bytes a transfer for them all day, where it writes 90. |
| Send only bodies, with entries and addresses as numbers | About 30 bytes a transfer, so 10 s, and safe, as `transfers_root` covers the bodies. Not built: the state also depends on each transfer's lane, which only whole parcels prove, and the log could not replay such rounds. |
| Leave out most certificates | Not built. It would save perhaps a fifth with 16 members. |
| Compress the rounds | Chosen. A sample of 4 MB of log became 1.93 MB at zstd's level -3, 1.90 at level 1 and 1.80 at level 3. |

## Filling in

An offer's size in rounds is known only once it has come. So the member guesses from the last one how many rounds make two thirds of an offer, and asks for such stretches ahead, from each source in turn.
Offers are still taken in order, by the same checks. One that falls short leaves a gap, which is asked for next. Version 1 rounds must be compared between peers, and are not asked for ahead.

The head's own messages share the link. So one more request goes ahead while replies take under 1.5 times the quickest, and one fewer once they take twice as long.

Taking a transfer in costs about 4 µs, spread evenly over decoding, hashing and packing. At a third of the time that left no slack at 100 Mbit/s, so the member now works half of the time.

## Measurements

`scripts/wipe_trial.py` ran three members at 20,000 transfers a second, and then wiped one whose download was capped at 100 Mbit/s. Traffic after that was 100 a second.
All shared **three cores of a busy Zen 5 machine**, with no added round trip. The builds ran in turn.

| | Before | Now |
|---|---|---|
| The return, with 2 million entries and 800,000 transfers (one run) | 34.7 s, 425 MB | 20.5 s, 228 MB |
| Filling in about 75 MB, Mbit/s | 62, 66, 67 | 91, 91, 93 |
| The head's p99 in the last seconds of that, ms | 45 to 61 | 122 to 167 |

The return uses 89% of the link, and its gain is the compression's. **It misses 12 s.** That member had nothing to fill in afterwards, so it probably replayed all rounds and took no checkpoint.
With one, the bytes above come to 8 s just after it and about 23 s just before the next.

Filling in meets 80%. Asking ahead and the shorter rest were not timed apart. It ends 30% sooner, but the full link holds up the head's messages longer, where the p99 is otherwise about 18 ms.
At 1 Gbit/s half a core allows about a fifth of the link, by calculation.

## What is left

1. Offers should leave their source at an even pace, so that no queue forms. Tighter thresholds for asking ahead may do part of that.
2. One of the two safe ways above that meet 12 s.
