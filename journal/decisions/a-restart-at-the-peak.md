# A restart at the peak

## The problem

The goal: when a member is killed, nothing is saved for at most 1 s at the peak with 2 million entries, and for 1.5 s with 10 million at 100,000 transfers a second.
[The earlier work](a-quick-start.md) was timed only at 20,000 a second. With three members on 8 shared cores, offered 175,000 a second, a start took 0.7, 2.4 and 1.8 s, by its checkpoint's age. With 10 million entries it took 2.4 s twice.

The driver's own figure hid some of that. It took the first save after the fault's end, and a round that was open at the kill once made that 15 ms. It now also gives `stopped_ms`, the longest gap between two saves.

## Where the time went

We kept two folders at their checkpoints' greatest age, and loaded them again and again.

| Folder | Entries | Checkpoint | Transfers to replay | Log | Read from the disk |
|---|---|---|---|---|---|
| Peak | 2.3 million, and 3.3 after the replay | 94 MB | 2.47 million in 653 rounds | 790 MB | 1,675 MB |
| Large | 10 million | 394 MB | 2.68 million in 1,402 rounds | 870 MB | 2,120 MB |

**All times here are rough.** They are from 8 of 32 virtual Zen 5 cores, while compilers filled the rest and often took half of those 8. Only the counts and the bytes are exact.

| Part of the peak folder's load | Time, s | The least, s |
|---|---|---|
| Opening the folder | 0.04 | |
| The checkpoint | 0.05 to 0.13 | 0.06 at 1.5 GB/s |
| The replay, in which one thread ran rounds for 90% of the time | 1.0 to 1.4 | |
| Beside it, reading the log | | 0.53 at 1.5 GB/s |
| Beside it, hashing and decoding: 1.3 s of processor time | | 0.16 on 8 cores |
| Beside it, clearing new memory: 0.05 s of processor time, or 1.2 if the host has taken that memory back | | |

So at that age the disk alone took over half of the goal, and a start read twice what it had to.

## What each change gains alone

| Change | Gain | Cost |
|---|---|---|
| Stretches share their bytes | 887 MB read for 1,675, and 1,300 for 2,120. The system's time fell by up to 0.1 s | 50 MiB more at the peak of a load, as stretches are 1 MiB and not half |
| A checkpoint is put off no further than 20,000 a second would do | At most 1.33 million transfers to replay, for 2.33. With 10 million entries, 1.83. That is arithmetic | At a peak, twice the checkpoints: about 94 bytes a transfer for 47. With 10 million entries, 260 for 200. Nothing at 20,000 a second |
| Batches | See below | A tenth to a quarter more processor time, and 30 to 50 MiB during a load |

**Reading.** A stretch read all its bytes to look for rounds. At the peak every round is longer than a stretch, so the one in which it began read them all again. Each stretch now keeps its bytes for its neighbours.

**The schedule.** A hurried checkpoint [rested](following-the-peak.md#checkpoints) until twice its interval, which gained about 14% at the peak when listing it took the state's lock. It takes no lock now. What the shorter rest costs at the peak was not timed here.

**Batches.** The rounds of about 60,000 transfers are taken together. All threads look up their inputs and payees. One thread runs the rounds on those findings, and changes accounts, owners and offers by the usual rules. All threads then write the entries, by account and by shard of the index.
This replaces the second thread for the index, and the requests for memory ahead of the first.

| The replay alone, ms | Peak | Large | No checkpoint yet: the set-up, and 15 s at 20,000 a second |
|---|---|---|---|
| Before, with 8 cores to itself | 1,431, 1,386, 1,356 | 1,457, 1,267, 1,500 | 506, 561, and 1,447 with a cold cache |
| Batches, likewise | 782, 798, 827 | 810, 798, 811 | 447, 457, 454 |
| Of which looking up, running, and writing | 110, 520, 140 | 140, 460, 175 | 55, 235, 135 |
| Before, sharing those cores with compilers | 1,210, 1,022, 1,065 | 1,340, 1,218, 1,155 | |
| Batches, likewise | 847, 921, 885 | 854, 946, 1,172 | |

The first two rows were a minute or two apart, at real-time priority. **On a very crowded machine batches gain nothing, and can lose a fifth:** each step waits for its slowest thread. At a load average of 74, whole starts took 1.6, 1.8, 2.0 and 1.6 s with all three changes, against 1.6, 2.2, 2.1 and 1.4 with none.

Both folders gave the same image, byte for byte, with batches and without.

**Whole runs, with all three.** Three members and the driver shared 8 cores, at a load average of 110 to 140. At 120,000 a second with 2 million entries, kills stopped the head for 1,527, 1,775 and 1,971 ms, **which misses the goal.**
With 10 million at 100,000 they stopped it for 1,411 and 1,428 ms. Both audits were clean. All but 0.12 to 0.21 s of each stop lay between the process's start and its recovery, and 0.1 s of that rest is the driver's gap. No idle machine was timed here.

## What failed, and wrong guesses

- **Linking new entries only after the replay,** so that those which come and go within it touch no neighbours. It saved a cache miss for each, and gained nothing that we could see: 1,224 to 1,468 ms against 1,145 to 1,390.
- **The first batches were slower than what they replaced,** at 1,520 to 1,630 ms. The one thread wrote to a list for each of 32 groups, and waited for every line. And the readers had work only while the next batch was collected, which was just when all threads were wanted for the look-ups.
- **A third of that thread's time was on one load.** A `Slot` with numbers of two widths was copied in odd pieces, and such a load waits for all earlier stores. Mending only that gave the old design about 5%, which is within the noise: the stores were the cost.
- **We expected accounts to come and go too often for one thread.** Only 145,000 were made in 2.47 million transfers. They were still a quarter of its time, until their memory was requested ahead.

## What was not built

| Option | Why not |
|---|---|
| Reading the log while the checkpoint loads | The readers may be only 24 MB ahead. More would be new memory, which costs about as much as the read. |
| Sharing accounts, owners and charges among threads too | Their order is in the image. It would be a second copy of the book's rules, for at most the 0.5 s above, of which the disk hides most. |
| Batches for the rounds that have no certificate | They must give their results, and there are few. |

## What stands in the way

At a checkpoint's greatest age a start now reads about 550 MB, or 1,050 MB with 10 million entries. At 1.5 GB/s that is 0.37 and 0.7 s. The one thread takes about 0.2 µs a transfer on this machine, which is 0.27 and 0.37 s.
A host that withholds cores, or must first find the new memory, can still double all of it.

## Crashes

A load still writes nothing, and trusts only what the log's checksums and the checkpoint's hashes vouch for. Each round's header must come out as logged, and each skipped transfer is still judged.
`roots.rs` in the state's tests redoes long batches in which checkpoints fall due, and compares images and every read with a state that ran the rounds. It fails if a batch forgets what it has spent, or uses a slot twice.
`heavy_rounds_are_read_from_the_disk_once` counts bytes.

## Each change alone, on a machine of its own

Release builds of `f376342e`, each without one change, took turns on 32 Zen 3 cores with no AVX-512. Three members of 8 cores were offered 260,000 a second, and one was killed at seconds 7, 13 and 19.
Cells are the three stops in ms, and then the cores that the host withheld. No audit found a violation, though nine of the twelve runs had not saved a kill's backlog within 4.5 s.

| Build | First run | Second | Third |
|---|---|---|---|
| All changes | 764, 1,093, 1,197; 0.9 | 807, 1,014, 792; 0.1 | 836, 1,031, 897; 0.0 |
| Without the shorter rest, `8582a9b9` | 753, 1,415, 1,311; 1.3 | 844, 1,477, 1,216; 2.1 | 910, 1,428, 1,400; 0.0 |
| Without batches, `5b0deefa` | 926, 1,217, 857; 0.3 | 924, 1,369, 1,233; 1.7 | 876, 1,096, 799; 0.0 |
| Without shared stretches, `7615f491` | 834, 1,154, 810; 0.1 | 1,037, 1,147, 1,245; 2.6 | 809, 1,130, 888; 0.1 |

**The shorter rest gains about 0.4 s** of the longest stop. Batches and shared stretches each gain about 0.1 s of the second stop, and nothing that shows in the third. That is near the noise.

Offered 400,000 a second with no kill, the head saved 324, 335 and 296 thousand with the shorter rest, and 341, 304 and 326 without. So no cost to the rate is shown.
It took 28.1, 27.5 and 29.6 µs a transfer for 26.5, 27.3 and 27.3, and wrote 737, 730 and 722 bytes for 687, 696 and 696.
[Performance](../../docs/performance.md#figures) has all changes together beside 0.10.0.
