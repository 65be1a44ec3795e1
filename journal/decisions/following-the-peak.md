# Following the bottleneck at the peak

Sixteen members on separate virtual machines of 8 Zen 5 cores, each with its clients, and 2 million entries. The network is made of
tunnels that run on those cores. Figures are saved transfers a second, in single runs of 14 to 20 s offered 300,000 or 330,000. The bare
message pattern, with lanes passed on, kept up with 400,000 on the first of these clusters.

## Fresh memory

After [the stages](stages.md) the head saved 150,000, and each round waited 130 to 270 ms for the log. The disk was not the cause. The
profile showed the kernel clearing new pages for the page cache, which a virtual machine must first get from its host:

| `dd`, 4 MiB at a time, each synced | MB/s |
|---|---|
| To a new file | 187 |
| Over that file again | 2,300 |
| To a new file, with `O_DIRECT` | 1,600 |

Under heavy traffic, history and the log now tell the kernel to drop all but their newest files, so new ones go into the same
memory. The wait for the log fell to 10 to 40 ms, and the head saved 227,000 and 231,000, on another cluster. `O_DIRECT` was not built: it
needs aligned buffers, and not every file system has it.

## The slowest host

From then on one member was always last. It ran rounds 300 to 600 ms after sealing them, where the others took 60. Its machine had 1 to 2
idle cores. Signature checks took half of the member's time, the state's lock was held for about four fifths of each second, and the same
work cost up to twice what it did on the best host.

| Change, on one cluster | Saved | Kept |
|---|---|---|
| None | 227,000, 231,000 | |
| Checks at a lower priority | 242,000 | No: see below |
| And batches of up to 4,096, with two arenas in the allocator | 263,000 | Both |

Each of these takes one thing from the last row, or adds one. They count the second 10 s of a run.

| Variant | Saved | Kept |
|---|---|---|
| That row again | 246,000, 249,000 | |
| Batches of up to 1,024 | 244,000 | No |
| Checks at the usual priority | 238,000 | Yes. 4% is near the noise, and we did not try the lower one on a shared machine |
| 4 rounds open under a backlog, not 8 | 251,000 | No |
| Huge pages for the heap | 233,000 | No |
| A checkpoint spread over 0.9 of its interval, not a third (`577cc4c`), usual priority | 216,000, 227,000 | No |

So the larger batches gain about 1% by themselves, and the arenas the rest. The arenas also took 75 to 100 MiB off the peak.

We had high hopes of spreading the checkpoint, because at 210,000 a second the rate dipped by a fifth during each one. But the image then
stays frozen for longer, and every spend pays for that.

Clients' own transfers are checked in batches of 512 at most. One false signature has its whole batch checked again, which eats what a
larger one saves. That is arithmetic from [signatures.md](signatures.md), and was not measured.

## One executing thread, or several

`758bb6f` looks up a round's inputs and payees on four threads, applies them in order on one, and hashes the header beside the
owners' tree. It saved 229,000 where one thread saved 263,000, in one run each. The look-ups land in other cores' caches, so the applying thread
misses again, and the slowest host has no cores to spare. **One thread executes.** Sharding the tables themselves was not built.

While a checkpoint is frozen, spent entries went into a tree: 3.35 µs a transfer against 2.39, on a loaded machine. They are now appended, and
sorted when a piece is made. The tree's share left the profile, but we did not time that change by itself.

## Checkpoints

We then had each member count what its next round was waiting for. On the slowest host the answer was *the round before*, for 93 to 96% of
the time, though the executing thread used only half a core. The rest went to waiting for the state's lock and for a processor. The rate swung
between 230,000 and 295,000, low whenever a checkpoint was being listed. One fell due every million transfers, so every four seconds, and each
lists 2.2 million items.

The rule for when one falls due is part of the format. But none falls due while the last is unagreed, and a member may propose when it likes.
So a member writes as fast as before, thaws the state, and only then dawdles. That is the half of "spreading" that helps, without the half that hurt.

One cluster, offered 360,000, from 5 s to the end of runs of 20 or 25 s. The switches were never committed.

| Variant | Thousands saved a second | Kept |
|---|---|---|
| As it was | 241; 258 and 244 offered 330,000 | |
| Proposed at three times the usual interval | 282 | At twice: see below |
| And checks at a lower priority | 287, 290 | No: too little for what it could cost on a shared machine |
| And only 4 rounds open, with one part streamed ahead | 269 | No. It took just 30 MiB off |
| Lower priority and huge pages, with checkpoints as they were | 274 | No: 50 MiB more |
| All three | 307 | |
| Late, huge pages, and one arena | 257 | No |
| Late, lower priority, one arena, and freed memory returned after 1 s | 209 | No |

**A hurried checkpoint is proposed when a gentle one would have been finished, or at twice the usual interval.** At three times the log passes its
default limit, which forces the proposal anyway. That choice is arithmetic; twice was measured only in the final figures. The cost is up to twice the replay
after a crash under heavy traffic. At 20,000 a second nothing changes. Our first version also delayed checkpoints of two pieces, and
the simulator's soak caught the longer log.

## Look-ups under overload

The busiest member then spent 0.6 of a core on history. A chained transfer whose parent was refused has an unknown input, and proving that nobody
spent it reads every index, at about 400 µs. Most runs of history's index cover rounds that the log still has, and that were just searched there.
Skipping them took it to 0.28 of a core, in two runs each with three members. The rate did not rise by more than the noise.

Advice of up to 5 s, not 1, cut the driver's own CPU from 1.4 cores to 1.1 and left the rate within the noise. It [has hurt before](overload.md), so it was not kept.

## Memory

We guessed that rounds in flight were the excess, and a narrower window disproved it. Heap profiles showed two separate peaks:

| When | What, MiB |
|---|---|
| Two seconds into an overload, before refusals begin, at the busiest member | The state 185; peers' bytes 96; decoded transfers 56; the intake's tables 45; results of unsaved rounds 40; in all 550 |
| Later, at every member | The state 300, as it had grown to over 3 million entries |

The second is the workload's doing: at these rates it adds entries, even where every transfer is meant to have two inputs and two outputs. We did not find out why.
With one of each, memory falls after the first peak: from 714 to 509 at the busiest member, and from 642 to 362 at a quiet one. The allocator holds about 100 MiB more than is in use. A decoded transfer that borrows its chunk's bytes would save about 450 bytes
of 900. It needs the shared rules to be generic over two forms of a transfer, and was not built.

## Near the peak

One set of machines saved 257,000 a second in overload, and a quarter of an hour later only 222,000 of 230,000 offered. At 200,000 it kept up, with a median
wait of 120 ms, but refused 1.4 and 2.4% in two runs of 60 s. We blamed the hosts' slow spells, until we read the seconds. The dips come every
ten seconds, which is every checkpoint. For two or three seconds the rate falls to 130,000 to 170,000, and the median wait rises to 400 to 700 ms. Every refusal falls in such a dip:
a queue that grows for two seconds is what the admission rule calls an overload. In between, the p99 is about 170 ms.

So rarer checkpoints raised the average, and left each dip as deep. With one every million transfers, 20 s at 210,000 had a p99 of 504 ms. Spreading was judged
above only by the peak, and may well win here. Listing the image without the state's lock would remove the cause. [checkpoints-give-way.md](checkpoints-give-way.md) goes on from here.

The same rate limits recovery from a pause. Two seconds leave 40,000 transfers, and some resends, which take at least 160 ms at the peak rate, and then a round's 30 to 50. The six
backlogs took 207 to 329 ms.

## What limits it

Processors, on the slowest of 16 hosts, where 6.4 of 8 were busy at 260,000 a second. In µs a transfer:

| Signatures | Decoding, hashing and freeing | Executing | History and its index | Checkpoints and the log | Links, votes and clients | The tunnels, the driver and the kernel |
|---|---|---|---|---|---|---|
| 8 | 3.2 | 2 | 1.8 | 2.3 | 2.2 | 5 |

For 400,000 a second, everything together would have to take 20, with no idle moment. For 500,000 it would be 16, of which signatures are half.
