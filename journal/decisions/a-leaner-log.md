# A leaner log

## The problem

[The main job's p99 was 320 ms](../where-the-time-goes.md#after-the-first-speed-work-on-one-machine), all from one spell in which the disk took less than the members offered. They wrote 1,396 bytes for each transfer, against a goal of 900.
And half of a typical step was its sync. So we counted every byte, and traced every request.

The runs are of `quick` builds on two kinds of 32-core virtual machine, each with one disk and ext4 with no journal: **Zen 5** with AVX-512, and **Zen 3** without. Each figure is one run unless it says otherwise.
The switches, and the scripts `full.py`, `turns.py`, `ana.py` and `probe.c`, are in `809f7020`.

## Where the bytes were

One step of 16 members with about 60 transfers, on Zen 5, with the switch taking turns within a run:

| Bytes | Before | Packed |
|---|---|---|
| The round's inputs: transfers and seals | 24,700 for 65 transfers | 14,400 for 58 |
| The certificate | 2,280 | 2,280 |
| The holds | 2,860 | 880 |
| The rest of the round | 2,030 | 1,060 |
| Padding, and a block that is written again | 4,100 by arithmetic | 2,400 |
| **For each transfer** | **550** | **360** |

One signature serves a member's certificate, hold and seal, and the log had it three times.

| For each transfer, beside the log | Before | Now |
|---|---|---|
| Zeros, until the log reuses its files after about 80 s | As many as the log's own | The same, so a third fewer |
| History | 235 | 235 |
| Checkpoints | 115 to 130 | The same |
| History's index, with merges | 52 | 52 |
| The log file's time, which ext4 with no journal writes once in 4 ms | 50 by arithmetic | 50 |
| Segments' indexes | 41 | 21 |

## What a sync asks of this disk

A bare program made 16 synchronous writes at once, to 16 files, and waited for all. These are µs on the quiet Zen 5 machine.

| Each write | Median | p99 | Flushes |
|---|---|---|---|
| One writer alone, 16 KiB | 270 | 607 | 1 |
| 4 KiB; 16 KiB; 28 KiB | 920; 851; 962 | 1,716; 1,392; 1,611 | 8 to 10 |
| 16 KiB with no flush, as a bound | 317 | 533 | 0 |
| The flush through a file that never changes, which spares the file's time | 872 | 1,386 | 8 |
| Into reserved space, and not over zeros | 1,057 | 1,515 | 11 |

So the size hardly matters. The disk has one queue and no FUA, and answers a batch of requests at a time. A sync is three trips, for the data, the file's time and the flush, and each waits for whatever else is in its batch.
In the head a sync took 1.6 ms. About 1,500 background writes a second, of 128 or 256 KiB and a tenth of a millisecond or more each, fell into nine steps of ten.

The disk also interrupts one core, and the kernel ends all sixteen syncs on workers there. Our own threads had that core a fifth to a third of the time, as a thread that waits for the disk is woken on it.
In two traces of 0.3 s, a finished write waited over 0.5 ms for one of them 8 and over 25 times, and up to 2.6 ms. That proved a false lead: see below.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| Holds, inputs and rounds are packed against the frame before | 160 bytes a transfer, and as many zeros. It costs a step 110 µs with LZ4. With shorter writes the sync as a whole took the same: 1.53 to 1.74 ms against 1.76 | Yes |
| Zstd at level -7 in place of LZ4 | In a small program, 79 µs a step against 120, and 5% smaller | Yes |
| A filler ends a nearly full block, so that it is not written twice | 30 bytes by arithmetic. Not timed | Yes |
| A packed round's transfers share one place in its index | 20 bytes. A look-up then reads the whole round | Yes |
| A step that does not fit its segment goes whole into the next, through the ring | It took two syncs on the log's thread. Requests of that thread were in 2 to 3% of typical steps, and 30 to 85% of the slowest 1%, though slow steps also cause some. Not timed by itself | Yes |
| A new index overwrites that of a segment that was cut | All members freed about 25 files each at one checkpoint. Not timed | Yes |
| Kept balances read a piece every 10 ms, not 3 | About eleven members read their checkpoints in the same seconds, at up to 22 MB/s each. Not timed | Yes |
| The node keeps off the disk's core ("Keep a node off the core that ends the disk's writes") | None, though we expected most of it. By turns, p50 and the median p99 were 9.4 / 19.7 ms against 8.8 / 15.3 on Zen 5, and 13.0 / 22 against 13.3 / 22 on Zen 3 | No |
| Reserved space in place of zeros, for a log that grows over 2 MB/s | See below | No |

Certificates are never packed, as the guard needs them whatever is damaged beside them. Damage to one now also takes the holds and the round that were written with it, which peers send again.
Packing is a new storage format. A staged program therefore writes the old one, so that the installed release can still guard from its folder.

## Zeros, again

[Reserved space had been rejected](a-smooth-background.md#options) because it would slow quiet heads for days. We tried it only for logs that reuse their files within minutes.

| | Bytes | Sync, ms | p50 / p99 | The median second's p99 | Cores withheld |
|---|---|---|---|---|---|
| Zen 5, 100 s, reserved | 795 | 1.89 | 13.4 / 525, with refusals | 26 | 0.6 |
| Zeros, and no reading ahead | 1,077 | 1.60 | 11.6 / 33 | 22 | 1.1 |
| Zen 3, 110 s, reserved | 747 | 2.17 | 20.3 / 380 | 33 | 1.5 |
| Zeros | 1,002 | 1.68 | 16.4 / 88 | 28 | 0.6 |
| Another Zen 3, 70 s, reserved | 772 | 2.04 | 18.0 / 52 | 29 | 0.8 |

**It meets the goal for bytes, and misses the point of that goal.** The bare program agrees that each sync is a fifth slower. The two deep spells were both in the first run of a pair, and a later run on Zen 3 had a deeper one with zeros. So they may well not be its fault.
We had taken the spells for a matter of bytes offered. They seem to follow the blocks that the host has never seen, and zeros add none of those: they only touch them ahead of the log. So zeros stay.

## What gained nothing

Turns of one second on Zen 5, three for each, against a step of 2.9 to 3.3 ms. Zen 3 agreed, with more noise.

| Idea | Step, ms |
|---|---|
| The log's own thread writes, so that no kernel worker is needed | 3.95 |
| Setting the file's time before the write | 3.19 |
| The voting thread takes no checks; takes them only during a sync | 3.52; 3.44 |
| Each vote is checked as it comes | 3.32 |
| The voting thread sleeps during a sync | 3.11, for 2 cores less. In six more turns, 2.87 against 2.46 |
| Indexes written directly; background steps of 32 or 512 KiB | On Zen 3 only: 4.99, 5.14 and 5.01, against 5.33 |
| History packed at level 1, or 6 | 4 and 5% smaller, at half and a sixteenth of the speed |

| Not built | Why not |
|---|---|
| Reusing the log from the first checkpoint on | It saves about 60 bytes once, and gives up the way back if that checkpoint rots |
| One index of transfers | It could now save only 21 bytes |
| A log of a few segments, with rounds put together again from history | A young head would write 900 bytes and an old one 880, against 800 now, by arithmetic. A replay would then depend on history |
| Fewer steps while syncs are slow | A step already waits for its sync, so they become fewer by themselves |
| Checkpoints that wait while syncs are slow | They are a quarter of the load in a spell. We had no way to make spells at will, and so none to time it |

## The thread that stays awake, on crowded cores

[Staying awake](a-cheaper-step.md#what-was-kept-each-by-itself) did harm where other programs want the cores. A sleeper gets its core as soon as it is woken, and a thread that gives way only after the other's turn. These are medians in ms, on Zen 3 with the data in memory.

| | Awake | Asleep | Asleep after any turn of 0.3 ms |
|---|---|---|---|
| 3 members on 2 cores, 500/s | 3.5 | 3.9 | 3.6 |
| The same, 10,000/s | 19.0 | 19.9 | 20.0 |
| 3 members and 4 busy loops on 4 cores | 18.3 | 14.9 | 17.2 |
| 16 members on 12 cores | 19.0 | 17.3 | 17.7 |
| The main job on Zen 5, on its disk | 12.3 | 16.3 | 14.6 |

The last column's rule is too quick, as the host's pauses set it off. The thread now sleeps for 2 s once it has lost an eighth of 0.2 s. With 3 members and 3 busy loops on 3 cores of a busy Zen 5, three runs in turn gave
10.5, 8.3 and 11.7 ms, against 13.7, 14.6 and 15.6. The p99 was the same. Once traffic has ended, the thread takes 0.4% of a core.

## Traffic that it was not tuned to

Zen 5, 8 s each with 500,000 entries, and clean audits. Nothing was refused. These are a head's first seconds, and the host's share differs, so they show only that no shape is far worse.

| Traffic | p50 / p99, ms | Step | Bytes a transfer | Cores withheld |
|---|---|---|---|---|
| The main job's | 13.7 / 26.0 | 3.5 | 1,076 | 1.5 |
| Three members have 95% | 11.2 / 29.5 | 2.9 | 1,077 | 0.8 |
| Half are chains, 20 deep | 10.2 / 16.0 | 2.6 | 1,093 | 0.3 |
| 16 or 17 inputs and outputs each, at 5,000/s | 9.3 / 27.8 | 2.4 | 3,320 | 0.6 |
| All owners hold their own keys | 11.1 / 21.2 | 2.8 | 1,155 | 1.0 |
| Three sites, for 10 s | 109.6 / 129.9 | | 1,094 | 1.6 |

## A bug on the way

The log kept as many free segments as its last cut had freed. A second, small cut at the same checkpoint then threw away all but two, which had to be zeroed anew. The count now adds up for each checkpoint.

[Where the time goes](../where-the-time-goes.md#with-the-leaner-log-on-one-machine) has the main job in full, and what stands in the way. [A disk that falls behind](a-disk-that-falls-behind.md) goes on from here, and drops the zeros after all.
