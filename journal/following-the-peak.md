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

## What limits it

Processors, on the slowest of 16 hosts: about 10 µs a transfer for signatures, 2 to 3 for executing, 2 for history, and 5 for the tunnels. For
400,000 a second on 8 cores, everything together would have to take 20. Memory under overload is 600 to 750 MiB, of which the state is 300;
we did not trace the rest.
