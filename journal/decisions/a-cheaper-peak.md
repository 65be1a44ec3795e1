# A cheaper transfer at the peak

## The problem

Three members saved 5 to 7% less than with 0.9.0, for no known cause. Sixteen machines were limited by the slowest one's processor, and sixteen members on one machine had a p99 of 158 to 191 ms at 100,000 transfers a second.

We looked for one large waste, and there is none in the profile. **The largest gains came from when work is done:** checks that were hurried for no round, and rounds that could not overlap.

## Method

- **Paired members.** Two variants ran on alternate members of one head of four, on a busy Zen 5 with AVX-512, so both met the same noise. Figures are processor time, from a profile.
- **Turns.** Switches took turns of 2 s within one run of a `quick` build, in random order. They are in `3aefa68f`. The machine was a Zen 3 with 32 cores and no AVX-512, with the data in memory.
- **Checks alone.** Programs that only check signatures shared one core, each counting its own time. Run one after another, the same program differed by a third.

## Where a transfer goes

A release build from before these changes, on paired members at 150,000 a second, in µs. Each virtual core seems to be half of a physical one, so the limits are those of loops beside a busy neighbour.

| Part | Zen 5 | Its limit | Zen 3 |
|---|---|---|---|
| The curve, with the hashes and copies inside its library | 4.6 | 3.6 to 4.4, in batches of 2,000 or more | 21 |
| Reading transfers, their ids and their shapes | 0.7 | 0.3 | 1.5 |
| Executing, with the roots | 1.7 | [About 1.0](a-leaner-executor.md#beside-the-roofline) | 2.4 |
| The kernel: files, sockets and waking threads | 1.5 | | In the other rows |
| History: compressing, indexing and merging | 0.9 | | 1.1 |
| Checkpoints | 0.5 | | 0.5 |
| The intake; the thread that votes | 0.5; 0.5 | | 0.8; 0.5 |
| The network's threads, of which TLS is 0.04; the log | 0.4; 0.2 | | 1.2; 0.4 |
| **All** | **11.9** | | **30** |

Beside the curve and the executing loop, no function has over 3%. The curve is within a fifth of what its library can do. No newer release of that exists, and it takes no prepared keys in a batch.
Shorter scalars would need shorter random weights, which weakens the check.

## The loss since 0.9.0

Four more pairs of release builds on Zen 3 gave +5.5, -4.6, +0.8 and -8.9%, and the rate followed what the host withheld. So with the first three pairs the loss is about 3.5%, and not 6.
The processor's time was higher in all seven, by about 3%, and **the two profiles have the same shares**. So it lies in the curve, which is three quarters of both, and what changed there is the build.

| µs for each signature, so many at once, on two cores | 8 | 15 | 64 | 2,040 |
|---|---|---|---|---|
| Dalek, thin link-time optimisation | 23.7, 27.0 | 22.0, 24.4 | 21.3, 23.7 | 13.2, 15.4 |
| With `-import-instr-limit=300` | 23.3, 26.1 | 21.7, 24.5 | 21.5, 22.9 | 13.0, 14.9 |
| **With 700** | 21.7, 24.5 | 19.5, 22.4 | 19.0, 21.2 | 12.8, 15.1 |
| Commonware, thin | 12.1, 11.8 | 9.7, 9.4 | 7.9, 7.1 | 4.7, 4.4 |
| With 700 | 12.2, 11.9 | 9.7, 9.4 | 8.0, 7.0 | 4.6, 4.3 |

So large batches do gain 2 to 3%, which [the first trial](a-cheaper-step.md#why-thin-link-time-optimisation-was-slower) was too noisy to show. The flag is in `.cargo/config.toml`.
`cargo install --git` ignores that file, but the README, the tutorial and the Dockerfile all install from a clone, which reads it. No stable setting of a profile and no build script can pass the flag.
**It is fragile:** in a small program with a copy of the same code, 700 made batches of 4 and 15 a tenth slower. Run `signature_cost` after a new compiler.

We had guessed that the headway or admission's shorter queue was the cause. Taking either away changed nothing that we could see.

## What was kept, each by itself

| Change | Where | Before | After |
|---|---|---|---|
| **Hurrying only the checks that a round waits for** | 16 members at 45,000/s: p50 in four turns, ms | 503, 181, 543, 169 | 149, 152, 125, 214 |
| | 3 members of 8 cores at 200,000/s | 63, 61, 58 | 56, 54, 68 |
| | The main job | 14, 13, 13 | 12, 13, 16 |
| **A window of two heavy rounds,** since [taken out](#what-gained-nothing) | 16 members at 45,000/s: p99 | 248, 715, 284, 216 | 161, 194, 142, 197 |
| **Huge pages** | Paired, µs: executing; all | 1.59; 11.9 | 1.24; 11.3 |
| | The same, with them allowed only in heavy rounds | 1.67; 12.9 | 1.43; 12.2 |
| Release builds with and without all of this, and other work of the same days | Paired at 60,000/s on a crowded machine, µs: executing; all | 2.23; 19.5 | 1.85; 18.5 |
| Ids hashed in runs during the round; the intake reads inputs before it takes the lock | Not timed by themselves | | |

**Hurrying.** Once the next round had all its seals, every chunk that came was checked at once, in two jobs. Under a backlog that is always so, and the chunks belong to later rounds. So batches were smallest when the head was busiest.

**The window.** With a window of one, checks, executing and the log's write took turns, and two cores idled for much of a round.

**Huge pages** had been dropped twice, as taking one paused a round for 12 ms on a virtual machine, and small processes would waste them. The kernel has a switch for each process, which solves both.
The allocator now asks for them everywhere, and a node turns that switch on only while it loads a large state or runs heavy rounds. An idle process takes 1.2 MiB more.
A state that has grown slowly under light traffic has small pages until its node restarts.

**The last row** goes by the profile. At 512,000 a second the executing thread ran for 76% of the time. It waited about 8% for the ids' root, and as long for the intake.

## What gained nothing

| Idea | Result |
|---|---|
| Two batches a round, not four | The same wait on two cores for 5% less of their time. On eight, 73 ms against 59 |
| Larger batches and streams of clients' transfers | 69 ms against 59 on eight cores, and no clear change on two |
| Clients' checks before peers'; holds that never wait; six jobs for the end of a round | Within the noise |
| Huge pages only for the allocator's large blocks | Half the gain, and only with huge pages for its own tables in every process |
| Building for the processor itself | 4% of Commonware's time. The program could not be copied to an older machine |

One more showed a gain, and was not kept for lack of time to simulate it: an intake that puts off judging while a round holds the state, and goes on checking and answering. With a window of one it took the p99 from about 240 to 205 ms. It was not tried beside the window of two.

**What failed.** With the window of two heavy rounds, a script of the simulator saved 2,486 transfers in the one second that it counts, where it needs 2,700, and 6,317 in the next two.
We thought that keeping that window to one site would mend it, and did not run the script again. CI then failed with the same figures. Its rounds end in lumps of 200 ms, so that second is partly chance, but the goal is 90% throughout.
So the script is unchanged, and the window is out: its code is in `8211dbe7`. [Rounds of even length](rounds-of-even-length.md) has the cause, and the rule that replaced it.

## Where the goals stand

These ran on a quiet Zen 5 with 32 cores and AVX-512, with the data in memory and clean audits. The build was `quick`, with the kept changes and the window of two as switches, and without the flag. **No goal has its three runs.**

| Goal | Measured | What stands in the way |
|---|---|---|
| 16 members at 100,000/s: p99 of 100 ms | p50 / p99 of 55 / 93, and of 85 / 150 while the host withheld half a core. Both lasted 5 s, with nothing refused | The members take 28 to 30 of the 32 cores, so any loss queues |
| Three members at 1.35 times 0.9.0 | 569,000 against 564,000, and earlier 512,000 against 503,000. `quick` costs about 4% beside 0.9.0's release build | Below |
| A pause of 2 s: 250 ms | 251, after the last of three pauses, with nothing refused | The paused member checks chunks as they come, and not by round, so its first round runs late |
| A slow member at 90%, and overloads | Not timed again on a quiet machine. On a busy one, four members of a release build saved 85, 87 and 81% of their peak when offered 93%. Offered twice the peak they saved all of it on average, in seconds of 65 to 132% | |

**The peak of three members did not rise, and we do not know why.** The executing thread still runs for only 77% of the time, at 1.35 µs a transfer, and a quarter of the cores are idle. So its waits for the root and the intake were not the limit, or not the only one.
Rounds were about 19 ms apart in the first run, which is what [the headway](a-slow-member.md) gives for its lag. Time the gaps between that thread's rounds next, with and without the headway.
Even if it were always busy it would run 740,000 a second, and the goal is 760,000. Those would take 29 cores, and the driver needs 3.

**The driver** took 3 cores at that peak, and the members refused over a million transfers, so they did not lack work. It does limit a gross overload of a quick head: offered 550,000 a second beside busy neighbours, it sent 6 s late, ran out of entries to spend, and the head saved half of its peak.

**The release build** took 46 minutes of processor time with the flag, and 37 without, on a crowded machine and with code that had grown meanwhile. That suggests under 4 minutes on 32 cores, which was not timed.

## What the executing thread waits for

We traced that thread, with the switches of `cabdcac0`. The only quiet machine was a Zen 3 without AVX-512, so two of the runs checked a sixth of the signatures, with no forgeries offered. **Those are a diagnosis, and no rate of the product.**
Each column is one run of 5 s, with three members of 8 cores and the data in memory unless it says otherwise. Shares are of the busiest member's time.

| | All checks, on disk | A sixth of them | And flat tables, with [even rounds](rounds-of-even-length.md) and checks sorted by round |
|---|---|---|---|
| Thousands saved a second | 334 | 504 | 559 |
| Running transfers | 58% | 76% | 75% |
| The same, in µs for each | 1.7 | 1.5 | 1.35 |
| The owners' tree | 5% | 8% | 9% |
| Waiting for the two roots | 2% | 1% | 2% |
| Waiting for the intake's read of the state | 3% | 6% | 8% |
| With no round to run | 30% | 6% | 2% |

**With all checks, it waits for signatures.** The machine had 29 of its 32 cores busy. The busiest member's checks took 6.9 cores, and its rounds waited 87 ms for them, against 31 to 36 at its peers.
1.35 times 0.9.0 would be about 400,000 a second there, and [8 cores that do nothing else check 360,000](twice-the-peak.md#the-roofline).

**With cheap checks, the thread itself is the limit,** and is idle for an eighth of its time. So the headway, which we had suspected, holds nothing back. The quarter that was seen with AVX-512 did not show here, and we could not trace that machine.
At 1.55 µs a transfer, this thread could run 645,000 a second if it never waited, and the goal with AVX-512 is 740,000 or more. Only executing on several threads would reach that.

| Change | Result | Kept |
|---|---|---|
| **Flat tables.** A state that had never been loaded kept all its records in bins, at a dozen more instructions for each access. A table now moves to one array while it is small, and last at 131,072 records, to room for 8 million. | Paired members on a busy Emerald Rapids, in µs of that thread: 1.30, 1.31 against 1.20, 1.19 | Yes |
| The same with 13 million entries, of which a third are past that array | 1.74, 1.84 against 1.82, 1.88. So such a head pays about 3% until it restarts | |
| Encoding a round's debits as they are made, so that only their hash is left for its end | 1.42, 1.45 against 1.51, 1.51, to save a wait of 2% | No |
| Letting the intake read while the owners' tree is hashed | Not built. It could gain 8%, but every reader of the state would then see rounds with no roots | No |
