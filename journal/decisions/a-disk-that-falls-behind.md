# A disk that falls behind

## The problem

With [the leaner log](a-leaner-log.md), the main job's p99 was 341 ms, all from a spell in which the disk took less than the members offered. They wrote 1,037 bytes a transfer, against a goal of 900.

The runs are of `quick` builds on virtual machines with 32 Zen 3 cores, **no AVX-512**, and one disk with ext4 and no journal. Each figure is one run, and **no machine with AVX-512 was to be had.**
The switches, the counters, `counted.py` and the probe `spell.c` are in `eba3532d`.

## What sets a spell off

A bare program made sixteen synced writes in step, as the log does, beside 170 MB/s of other writes to new blocks. No product ran. The four runs came one after another on one machine, for 75 s each and the last for 60.

| The log goes into | Offered; of that to new blocks, MB/s | A sync's median, ms | Its p99, by time | Spells |
|---|---|---|---|---|
| New zeros | 480; 330 | 1.24 | 13.6 | From second 21 to 63 |
| The same, and all else waits for 0.25 s after a sync of 8 ms | 480; 330 | 1.19 | 8.7 | Two, of 9 and 15 s |
| Reserved space | 330; 330 | 1.48 | 17.0 | From second 24 to 45, and from 63 on |
| A ring of 32 MiB | 330; 170 | 1.05 | 2.4 | None |

**So the spells are the machine's, and follow the distinct blocks that are written, not the bytes.** The last two rows offer the same bytes. In a spell the disk took about 280 MB/s of new blocks, with or without zeros.
Waiting cannot end a spell: the second run's went on while only the log wrote, at 150 MB/s. It only made the worst syncs shorter, 22 ms against 124.

The first spells began once about 8 GB were written. Our guess is that the host caches that much, writes it back after 30 s, and slows us down above it. We cannot see the host.
By that guess a head is safe below about 230 MB/s of distinct blocks, and the main job writes 250. Another machine had no spell in 95 s of it.

## Every byte

The product counted its writes by the kind of file. These are bytes for each transfer at each member.

| | Before, 95 s | Now, 120 s | Why no less |
|---|---|---|---|
| The log, with its padding | 339 | 309 | About 195 cannot be packed. The rest is each step's votes and last block, so the second run's longer steps wrote less |
| Zeros | 271 | 0 | |
| History's parts | 223 | 224 | The same 195, with headers and debits |
| History's index; its merges | 33; 27 | 33; 27 | |
| Segments' indexes | 24 | 23 | |
| Checkpoints | 92 | 110 | The runs had two and three of them |
| Not counted by the product, so the file system's own records | 42 | 53 | |
| **All, by the kernel's count** | **1,051** | **779** | The goal is 900 |

## Each change by itself

| Change | Gain | Cost |
|---|---|---|
| **No zeros for a log that grows over 2 MB/s** | 1,051 bytes became 800, in two runs of 95 s on a calm machine. The p99 was 22.0 ms against 24.8, but that run also wrote its checkpoints at half the pace | A sync took 1.35 ms against 1.09. The median wait was 12.5 against 12.3 |
| **Trash is freed a step at a time** | Three runs without it had a second with a p99 of 60 ms or more, 80 to 90 s in. With it, the second checkpoint's cut freed 1.6 GB over five seconds there, and none passed 30 | Space comes back seconds later |
| **Checkpoints give way to slow syncs** | In a spell, a checkpoint took 28 s in place of 10, and the head offered 240 MB/s in place of 350. **Its gain to the wait is not shown** | A checkpoint may take 0.83 of the work until the next, in place of a third. A restart then replays up to 500,000 transfers more, by arithmetic |

**Zeros.** [We had dropped this twice](a-leaner-log.md#zeros-again), as each sync is a fifth slower. That holds, but without AVX-512 the checks of signatures hide most of it, and the earlier pairs had noisy hosts.
With AVX-512 the sync decides a step, and we expect the median to lose up to 0.7 ms. A file system with a journal [loses more](a-smooth-background.md#options). Either lasts only until the log reuses its files, which was 80 s here.
Zeros touch no block that the log would not, so dropping them does nothing for this host's spells. It takes a quarter of the load off a disk that counts bytes.
A quiet head that has one burst gets one or two segments with no zeros, as it did after heavy traffic.

**Trash.** A young log is longer than a settled one, and every member freed its surplus in the same moment. The disk is mounted with `discard`, and [a bare loop stalls too](a-smooth-background.md#the-spells-are-the-machines) when 1 GiB is freed.

**Checkpoints.** One adds 130 MB/s to the others' 220, for a third of the time. Writing all of them gently would lengthen every restart, so only a sync of over 10 ms does that.
The limit is fixed, and not a multiple of the usual sync, as a disk that is always that slow also needs its load spread. A log that is over its limit still has its checkpoint at full speed.
One pair of runs of 60 s was to time it. The p99 was 631 ms with it and 250 without, but the host withheld 7.0 and 5.1 cores, so that says nothing either way.

## What gained nothing

Turns of a second within one run, six for each. A step has one sync, so more of them mean shorter steps.

| Idea | Syncs a second | A sync, ms |
|---|---|---|
| None | 280 | 1.52 |
| Background steps wait until the log's write has ended | 286 | 1.41 |
| Batches of 24 signatures; of 48 | 271; 267 | 1.46; 1.50 |
| The thread that votes never stays awake | 271 | 1.51 |

The first idea's 2% is within the noise, and its slowest syncs were longer.

| Also tried, or not built | Why not |
|---|---|
| Every background step waits up to 0.1 s while syncs are slow, and zeros stop | One run, on a host that withheld 0.7 cores: the p99 was 115 ms. A member's steps waited 0.6 s in each second, and the spell went on |
| `FALLOC_FL_WRITE_ZEROES`, which has the device zero a file with no data sent | It would give quick syncs and no bytes. The virtual disk at hand does not support it, so we could not test it |
| Leaving the digests that follow from a round out of its seals and holds | About 17 bytes a transfer, by arithmetic, for a new way to read a frame |
| Writes of 512 bytes, to save the padding | The disk's own blocks have 4 KiB |
| A log of a few segments, with older rounds put together from history | The probe's last row says that it would end the spells. A replay and a peer's catch-up would then depend on history |

## What stands in the way

The main job in full, with all three changes: **the median was 15.4 ms, the p99 48 and the p99.9 63.** Nothing was refused, and the audit was clean. The goals of 8 and 15 ms are for AVX-512, and were not timed.

1. **Spells.** That run had one from second 20 to 52, with seconds of up to 91 ms. It came on a disk that another run had just loaded, while the head wrote only 240 MB/s. Sixteen members on one such disk stay at its limit.
2. **The processor.** The median second's p99 was 20 to 25 ms, where 0.9.0 has [19.5 on a calm host](timings-of-0-10.md#the-main-job). The goal of 0.6 times is missed, with no gain.
   Signatures are [three fifths of a step's work](a-cheaper-step.md#what-stands-in-the-way), and the sync runs beside them. A build that [checked no peer's transfers](what-a-step-waits-for.md#taking-things-away) had 0.57 times, so the goal asks for a saving about as large as that.
