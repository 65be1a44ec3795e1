# Where the time goes

One table for each time that the main job was measured in full: 16 members, 2 million entries, and 20,000 transfers/s for 120 s. The oldest is first.
Release 0.10.0 is `b6a8f960`. The later commits here led to 0.11.0, though most still bore the number 0.10.0.

## Method

```sh
scripts/time_record.py target/release/headwater workloads/busy-head.toml record.json.gz
scripts/time_table.py record.json.gz
```

A transfer waits for its member's next seal, and then for its round to be signed, held and saved. Each member logs when it passes eight marks in each round. A table gives the time from a round's first seal until half of the members, 90% and all had passed each mark.
The time from 90% to all is the *tail*. Rounds are ranked by the wait of their transfers, and weighted by how many they carried. *Typical* is the median of the middle half, and the slowest 1% is the median of those.

A member's time is that of its voting thread, which all else waits for. A profiler samples it 499 times a second near the run's end. A sample in the kernel's sockets counts as sending. Time with no sample is waiting: for the disk while the log's write is out, and otherwise for peers.

## Before any speed work, on one machine

Commit `b6a8f960`, `quick` profile, one run. The 16 members shared 32 virtual Zen 5 cores **with AVX-512**, of which the host withheld 1.4, and one virtual disk with one queue. The audit was clean.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **14.9** | **Over 153** |
| The limit, ms | 3.9 | 5.0 |
| Sealed: half / 90% / all | 0.5 / 1.2 / 1.8 | 3.8 / 5.0 / 9.9 |
| Every seal heard | 2.2 / 2.6 / 2.9 | 10.6 / 11.3 / 11.5 |
| Votes checked | 2.4 / 2.9 / 3.3 | 10.8 / 11.7 / 11.9 |
| Executed | 3.0 / 3.6 / 4.2 | 14.8 / 15.9 / 17.0 |
| Synced | 4.2 / 4.9 / 5.5 | 63 / 124 / 125 |
| Signed | 4.2 / 5.0 / 5.7 | 64 / 125 / 125 |
| Held | 8.1 / 8.9 / 9.4 | 226 / 359 / 393 |
| Saved | 11.8 / 12.5 / 13.1 | 426 / 442 / 460 |
| The tail of signing | 0.7 | 0.2 |
| The voting threads, until 90% had signed | Computing 65%, waiting for the disk 17%, for peers 9%, sending 8%, submitting writes 2% | Not sampled |
| Where the last signer lost time | Its sync 73%, gathering seals 18%, votes 6%, executing 2% | Its sync, always |
| Who was last | Nobody over 9% of the time | |

**The limit.** A wait is three steps and a half. A step needs a synced write at every member, a check of the votes (0.19 ms), and a message to each peer (0.1). Sixteen bare writers of 32 KiB, from `fio`, took 0.83 ms for each sync on this disk, and 1.45 at their p99.
That gives 3.5 x 1.12 = 3.9 ms, and 5.0 if two of a wait's syncs are that slow. One writer alone took 0.14 ms, so with a disk for each member the limit would be 1.5.

**What it says.** The typical wait is 3.8 times the limit, and the p99 30 times.

- The voting threads are busy three quarters of the time, so each needs less to do. With the data in memory, a run of 12 s still had a median of 13.1 ms, though the host then withheld 2.6 cores.
- The slowest 1% is all disk. From second 35 to 80 a write took 1.2 ms in place of 0.2, and the disk gave about 350 MB/s, however much it was offered. The members offered 430, and 275 once they reused old log files and wrote no more zeros. The spell ended at that moment.
- No member is the slow one, and the tail is a fifth of a step. So there is little to gain by moving work between them.

## On sixteen machines

One machine has left two questions that only a machine for each member can answer:

1. With a disk of its own, does a member's sync still decide who is last, and the slowest 1%? And what takes its place?
2. Now that rounds are spaced by the slowest member, what limits the peak of sixteen members with 8 cores each? One machine has only two cores for each.

That takes sixteen machines of 8 cores, and one more for the ledger and the audit.

### The main job

Commit `3f4607ba` with no switch on, which is an early 0.11.0 with staggered parts. `quick` profile, one run, clean audit. The machines were virtual Zen 5 **with AVX-512**, 2 ms or more apart through tunnels, and their hosts withheld up to 1.3 cores. Clocks were compared by the quickest of many round trips.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **39** | **Over 170** |
| A bare program with the same messages and syncs, for 12 s just before | 47 | Over 100 |
| The limit, ms | 5 | |
| Sealed: half / 90% / all | 1.4 / 4.6 / 7.5 | 2.9 / 14 / 26 |
| Every seal heard | 10.3 / 11.8 / 13.9 | 71 / 74 / 75 |
| Votes checked | 10.6 / 12.6 / 15.2 | 71 / 75 / 75 |
| Executed | 11.6 / 14.3 / 17.7 | 73 / 81 / 101 |
| Synced | 11.6 / 14.9 / 19.2 | 72 / 78 / 83 |
| Signed | 11.8 / 15.4 / 20.0 | 74 / 81 / 101 |
| Held | 24 / 27 / 31 | 120 / 123 / 232 |
| Saved | 35 / 38 / 42 | 247 / 252 / 263 |
| The tail of signing | 4.6 | 20 |
| The voting threads, until 90% had signed | Waiting for peers 50%, computing 42%, sending 3%, waiting for the disk 3%, for other threads 1%, submitting writes 1% | Not sampled |
| Where the last signer lost time | Its sync 41%, gathering seals 38%, executing 11%, votes 9% | Executing 71%, gathering 14%, its sync 14%, in only seven rounds |
| Who was last | Three members in half of the rounds. Their hosts withheld 1.1, 1.3 and 0.5 cores. | Three members, whose hosts withheld 1.1, 1.3 and 0.7 |

**The limit** is 3.5 steps of the least crossing (1 ms), a lone sync (0.14) and the votes (0.19 + 0.1). These machines do not come near it with any program: the bare one, which checks nothing, is no quicker than the product.

**The answer to the first question** is no. A sync takes 0.8 to 2.0 ms on average, and members wait 3% of their time for it. They mostly wait for the slowest of 240 crossings and for machines whose hosts have paused them. So machines like these cannot judge a goal of 8 ms.

### The peak

One run of 20 or 25 s each, with clean audits.

| Program | Offered | Saved a second | p50; p99, s | Refusals |
|---|---|---|---|---|
| The bare one | 450,000 | 448,000 | 0.11; 0.48 | |
| 0.9.0 | 260,000 | 191,000 | 3.4; 17 | 1.9 million |
| `3f4607ba` | 260,000; 320,000 | 188,000; 189,000 | 3.4; 19, and 4.7; 18 | 1.5 and 1.8 million |
| The same | 150,000 | All | 0.47; 4.8 | 0.9 million |

**The second question was not answered, by the lead's mistake:** that commit lacks the new spacing of rounds, which had been taken for merged. A second run of the bare program ended in a panic of its client, and gave no figure. The runs still show what the spacing must mend:

| Offered 260,000, ms | The quickest member | The slowest |
|---|---|---|
| Cores that its host withheld, of 8 | 0.1 | 3.3 |
| From hearing a round's seals to choosing it | 5.5 | 961 |
| From there to signing | 2.9 | 15.6 |
| Between two rounds | 19 | 18 |

The machines used about 3.5 cores each, and the slowest was idle for a third of its time while it was 50 rounds behind. It takes one round at a time, through a sync and several threads, and each wake-up waits for its host. So its limit is rounds, and not transfers.
Half of the members had signed a typical round after 32 ms, 90% after 57, and the last after 1,318. All of that wait is the tail.

### The peak again, with rounds spaced by the slowest member

The same question, on sixteen other machines: Zen 4 with AVX-512, and a worse network. The build was `quick`, with the code of `efa5ffb3`. One run each, with clean audits.

| Program | Offered | Saved a second | Its seconds, in thousands | p50; p99, s | Refusals |
|---|---|---|---|---|---|
| The bare one | 450,000; 250,000 | 78,000; 249,000 | | 7.8; 14, and 0.18; 0.59 | |
| 0.9.0 | 360,000 | 162,000 | 59 to 279 | 7.0; 23 | 2.0 million |
| The new one | 360,000 | 174,000 | 136 to 211 | 6.4; 22 | 1.8 million |
| The same | 140,000 | 138,000 | 102 to 177 | 0.25; 1.2 | 164,000 |

The bare program collapsed when it was overloaded, so its peak there is known only to be 249,000 or more. **The product has at most 0.70 of that, where the goal is 0.8. At 80% of its own peak its p99 is 1.2 s, where the goal is 0.5.**
After a pause of 2 s at 20,000/s nothing was refused, and the backlog was saved in 533 ms.

| Offered 360,000: half / 90% / all, ms | Typical | The slowest 1% |
|---|---|---|
| Every seal heard | 22 / 30 / 36 | 45 / 53 / 78 |
| Executed | 58 / 161 / 244 | 93 / 217 / 316 |
| Signed | 63 / 186 / 271 | 102 / 242 / 334 |
| Saved | 318 / 344 / 360 | 472 / 492 / 502 |
| The voting threads, until 90% had signed | Waiting for peers 59%, computing 26%, waiting for checks, executing and the disk 12%, sending 2% | |
| Who was last | One member in 63% of the rounds, and another in 24% | The same two |

**What stands in the way.** The last signer is now 0.2 s behind the median, and no longer 1.3. The first of those two members used 5.8 cores for work that took most others about 4, and lost 0.5 to its host. The second lost 2.8.
So the limit has moved from rounds to the slowest machine's processor, of which checks of signatures take nearly half. No member can be spared that work. What is left to gain is that machine's idle fifth, and a cheaper transfer.

[A later run](decisions/sixteen-machines.md) has the tables of the finished release.

## After the first speed work, on one machine

The code of `d8a0fe13`, `quick` profile, one run, clean audit. It has staggered parts, one queue for checks, and a voting thread that stays awake. The machine and the limit are those of the first table, but **its host withheld only 0.3 cores, and 1.4 then.** So the two runs do not show what the changes gained.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **8.5** | **Over 320** |
| The limit, ms | 3.9 | 5.0 |
| Sealed: half / 90% / all | 0.3 / 0.6 / 0.8 | 0.6 / 1.0 / 1.1 |
| Every seal heard | 1.1 / 1.2 / 1.3 | 1.7 / 2.0 / 2.4 |
| Votes checked | 1.2 / 1.4 / 1.5 | 1.9 / 2.1 / 2.5 |
| Executed | 1.5 / 1.8 / 2.0 | 6.2 / 7.9 / 8.8 |
| Synced, and signed | 2.4 / 2.7 / 2.9 | 126 / 134 / 142 |
| Held | 4.5 / 4.8 / 5.0 | 249 / 266 / 278 |
| Saved | 6.6 / 6.9 / 7.0 | 359 / 374 / 381 |
| The tail of signing | 0.2 | 8 |
| The voting threads, until 90% had signed | On a core 98%, of which sending 7% and submitting writes 1%. A thread that stays awake now waits on its core, so this method no longer tells its waits from its work. | Not sampled |
| Where the last signer lost time | Its sync 68%, gathering seals 19%, votes 9% | Its sync 88%, gathering 12% |
| Who was last | Nobody over 10% of the time | |

The typical wait is 2.2 times the limit, and half of a step is the sync. The median second's p99 is 16 ms, and calm seconds have 10 to 15.

**The p99 is twice the first table's, and misses its goal of 8 ms forty times over.** It is the same spell of the disk, from second 30 to 76, which [a bare loop of syncs meets too](decisions/a-smooth-background.md#the-spells-are-the-machines).
Shorter steps write more, 1,396 bytes a transfer against 1,232, and so may deepen it. What stands in the way is therefore the bytes that a young head writes to new blocks. The next trials should be runs of 120 s: fewer zeros, a shorter log, and fewer steps while syncs are slow.

## With the leaner log, on one machine

An early 0.11.0 with [the leaner log](decisions/a-leaner-log.md), `quick` profile, one run, clean audit. The build also kept nodes off the disk's core, which gained nothing and is gone. The machine and the limit are those of the first table, and its host withheld 0.4 cores.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **9.2** | **Over 341** |
| The limit, ms | 3.9 | 5.0 |
| The same build with its data in memory, for 10 s | 5.6 | Over 10.3 |
| Sealed: half / 90% / all | 0.4 / 0.8 / 0.9 | 0.6 / 1.8 / 1.9 |
| Every seal heard | 1.2 / 1.4 / 1.5 | 2.4 / 3.4 / 3.7 |
| Votes checked | 1.4 / 1.6 / 1.8 | 2.4 / 3.4 / 3.7 |
| Executed | 1.8 / 2.1 / 2.3 | 9.8 / 10.7 / 11.2 |
| Synced, and signed | 2.7 / 3.0 / 3.2 | 207 / 212 / 214 |
| Held | 4.9 / 5.3 / 5.5 | 359 / 360 / 363 |
| Saved | 7.2 / 7.6 / 7.8 | 511 / 565 / 565 |
| The tail of signing | 0.2 | 2 |
| The voting threads, until 90% had signed | Computing or staying awake 88%, sending 7%, submitting writes 2%, asleep 4% | Not sampled |
| Where the last signer lost time | Its sync 62%, gathering seals 23%, votes 12% | Its sync 80%, signing 20% |
| Who was last | Nobody over 12% of the time | |

**Members write 1,037 bytes a transfer, down from 1,396, and the wait has not gained by it.** The goals of 8 ms, 15 ms at p99.9 (1,069 here) and 900 bytes are all missed. 605 sends were refused, and saved when they came again.
The median second's p99 is 19.6 ms, against 16 in the last table. The two builds did not run in turn, and on this day short runs of one build had medians from 8.8 to 12.3 ms as the host's load changed.

What stands in the way, from the largest down:

1. **The disk's spells.** One lasted from second 64 to 96, and five of its seconds had p99s of 209 to 1,169 ms. Every member's sync was as slow as every other's. The members offered 340 MB/s on average, so fewer bytes put the spell off and shortened it, and did not end it.
   An earlier build of this work had a p99 of 33 ms over 100 s, so one run's p99 mostly says which spell it met. [A bare loop of syncs has spells](decisions/a-smooth-background.md#the-spells-are-the-machines) beside 330 MB/s of new blocks, though none so deep, and we did not run it again.
2. **One disk for sixteen.** A sync takes 1.4 ms, where sixteen bare writers need 0.85 and one needs 0.27. The rest is packing, and waiting behind history, zeros and checkpoints. Three syncs are 4.3 ms of a typical wait.
3. **The processor and the host.** With no disk at all the p99 is 10.3 ms, and a step 1.3. So no change to the store can reach 8 ms on this machine.
4. **For the bytes, a young head's zeros,** which are about 200 of them. [Without zeros](decisions/a-leaner-log.md#zeros-again) it writes 795, and each sync takes a fifth longer.

[A disk that falls behind](decisions/a-disk-that-falls-behind.md) has what was done about the first and the last of these, and what sets a spell off.

## The clearing day, on one machine

This is not the main job, but orders through wallets: 5,000 a second for 330 s, with every fault. Commit `755a6081`, `quick` profile, one run, clean audit. The 24 nodes and ten wallets shared 32 virtual Zen 3 cores **with no AVX-512**, of which the host withheld 0.6, and one disk.
[Its own entry](decisions/the-clearing-day.md#the-day-with-0100) has the method. Rounds' marks were not logged, so the phases here are an order's legs.

| ms | Typical | The slowest 1% |
|---|---|---|
| **An order's wait** | **227** | **Over 6,203** |
| A payment | 176 | 4,973 |
| A swap: its offer; the taker's feed; its taking | 175; 5; 170 | 4,973; 915; 3,602 |
| A payment and a swap, in a like day with the data in memory | 48 and 96 | 246 and 478 |

| | The best ten seconds | The worst ten |
|---|---|---|
| A payment's p50 and p99, ms | 61 and 97 | 1,589 and 9,103 |
| Rounds a second | 81 | 4 |
| Cores in programs, in the kernel, and idle | 20, 5, 7 | 10, 2, 19 |
| Cores of lone members, groups, wallets and the driver | 12.6, 3.9, 6.3, 1.0 | 7.5, 1.9, 2.5, 0.5 |
| The disk: MB/s, and ms for each write | 383, 0.2 | 487, 33 |

In one sample, no member signed last in over 14% of the rounds. No wallet stood out either.

**The limit.** A payment needs three steps and a half, and one sync of its wallet. With the least step of the first table, which is of a faster processor, that is about 5 ms, and 10 for a trade. Each node must write every transfer twice, to its log and to history. At history's 4.6 MB/s for each, that is 220 MB/s for all, on a disk that gives 400 to 530 in its worst spells.

**What it says.** The nodes wrote 510 MB/s on average, which is 2.3 times the least, and leaves the disk no room for bursts. When waits are longest, the machine is mostly idle and waits for that disk. So the day needs fewer bytes, or more disks, before it needs less computing.

## An early build of 0.11.0, on one machine

Commit `3142bc25`, release build, one run, clean audit. The 16 members shared 32 virtual Zen 3 cores **with no AVX-512**, of which the host withheld 0.6, and one disk.
This is the worst of [five such runs](decisions/timings-of-0-10.md#the-main-job). The other four, on a host that withheld nothing, had medians of 11 to 12 ms and p99s of 19 to 22.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **16.5** | **Over 115** |
| The limit of the first table, which is of a faster processor | 3.9 | 5.0 |
| Sealed: half / 90% / all | 0.7 / 1.5 / 2.0 | 20 / 21 / 21 |
| Every seal heard | 2.5 / 3.0 / 3.3 | 22 / 24 / 25 |
| Votes checked | 2.8 / 3.4 / 3.8 | 22 / 24 / 25 |
| Executed | 3.7 / 4.6 / 5.2 | 32 / 33 / 34 |
| Synced | 4.8 / 5.5 / 6.0 | 45 / 52 / 53 |
| Signed | 4.9 / 5.7 / 6.3 | 46 / 52 / 53 |
| Held | 9.2 / 9.9 / 10.5 | 79 / 90 / 107 |
| Saved | 13.3 / 14.1 / 14.6 | 131 / 140 / 144 |
| The tail of signing | 0.6 | 0.9 |
| The voting threads, until 90% had signed | Computing or staying awake 87%, sending 7%, submitting writes 1%, asleep for peers 3% and for the disk 2% | Not sampled |
| Where the last signer lost time | Its sync 51%, gathering seals 25%, votes 13%, executing 11% | Its sync 94%, gathering 6% |
| Who was last | Nobody over 12% of the time | Nobody over 24% |

The typical wait is 4.2 times that limit, and 2.9 times on the calm host. A sync took 2.3 ms on average here and 1.2 there, though the members wrote only 243 MB/s. So what stands in the way is still the one disk, and then the gathering of seals among sixteen members on 32 cores.

## 0.11.0 beside the bare program, on one machine

The code of `47b309e2`, release build, one run, clean audit. The 16 members shared 32 virtual Zen 3 cores **with no AVX-512**, of which the host withheld 0.2, and one disk.
[Its own entry](decisions/the-long-runs-tail.md) has the other runs on that machine, with 0.10.0 in turn.

| | Typical | The slowest 1% |
|---|---|---|
| **A transfer's wait, ms** | **13.3** | **Over 24.6** |
| The limit, ms | 4.9 | 7.9 |
| The limit beside 150 MB/s of other writes | 5.0 | 8.5 |
| Sealed: half / 90% / all | 0.6 / 1.3 / 1.6 | 0.8 / 2.0 / 3.2 |
| Every seal heard | 2.1 / 2.5 / 2.8 | 3.7 / 4.3 / 4.9 |
| Votes checked | 2.4 / 2.9 / 3.2 | 4.0 / 4.8 / 5.5 |
| Executed | 3.1 / 3.9 / 4.3 | 5.3 / 6.6 / 7.6 |
| Synced | 3.9 / 4.4 / 4.8 | 7.1 / 8.6 / 9.7 |
| Signed | 4.0 / 4.7 / 5.1 | 7.2 / 8.9 / 10.3 |
| Held | 7.4 / 8.1 / 8.5 | 14.8 / 16.2 / 17.5 |
| Saved | 10.8 / 11.4 / 11.8 | 21.3 / 22.5 / 23.3 |
| The tail of signing | 0.4 | 1.4 |
| The voting threads, until 90% had signed | Computing or staying awake 89%, sending 6%, submitting writes 1%, asleep for peers 2% and for the disk 2% | Not sampled |
| Where the last signer lost time | Its sync 45%, gathering seals 30%, votes 15%, executing 10% | Its sync 60%, gathering 16%, executing 13%, votes 10% |
| Who was last | The busiest member in 14% of the rounds, and no other in over 8% | Nobody over 16% |

**The limit** is the wait of a bare program on the same machine, for as long. Its sixteen processes exchange a head's messages, and sync twice for each round, into 128 MiB that they reuse.
It has no cryptography and no state. The 150 MB/s went to new blocks, and are about what the members write beside their logs.

**What it says.** The typical wait is 2.7 times the limit, and the p99 2.9 times the one with other writes. The aim is twice.
This run met no spell of the disk, so its slowest 1% are ordinary steps that took twice as long. No member is the slow one. Members and driver kept 23 of the 32 cores busy, so each member needs less to do.
