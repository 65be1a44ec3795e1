# A member that is slower than the rest

## The problem

On sixteen machines of 8 cores, 0.9.0 saved 168,000 to 203,000 transfers a second while its members used 3 cores each. A bare program saved 392,000 there.
The mean stages hid the cause. One host, which lost up to 28% of its processor, took 493 ms from its seal to its signature, and the others 28 to 44.

A member's window counted from its *own* signature, and it joined at once any round that a peer had sealed past. So once round trips made the window wider than one, the fast members ran on to the limit of 64 open rounds.
Each wait then lasted 64 rounds, and those were small, so the slow member paid their fixed cost 110 times a second.

If a round costs the slowest member F, and transfers alone would keep it busy for a share ρ of its time, rounds must be F / (1 − ρ) apart. A wait is that times the rounds that are open. So the aim is few open rounds, whatever their size.

## Options

| Option | What came of it |
|---|---|
| Count the window from the saved round, as 0.6.0 did | Not built again. It puts two more trips into every window, which [beats](beats.md) had removed. |
| Begin no round more than some number past the best certificate, and join any | A model's trial: the median went from 450 ms to 76. But a liar, or an older release, begins 64 and the others join them. |
| **The count:** that limit for joining too, with one seal in 50 ms past it | Kept. Time always lets a seal through, so no order of events can stop a head. |
| **The stretch:** seals lie a quarter of the certificates' lag apart | Kept. The count must allow a round for each tick of the network's delay, which is 26 at 60 ms, and a liar can raise that by answering pings late. The stretch keeps four rounds queued at any distance. |
| Only the stretch | A liar seals 64 rounds in one instant, before any lag shows. In the simulator the longest wait was then 336 ms, and with the count under 100. |

Both are in `step/src/headway.rs`. Neither acts while certificates come in time, so the main job does not meet them.

### In the simulator

The slow member takes 5 ms a round and 1 ms a transfer, and is offered 800 a second. These are the longest waits, in ms.

| Round trip | No pacing at all | The count | Both |
|---|---|---|---|
| 3 ms | 1,230 | | 158 |
| 60 ms | | 520 | 270 |
| 3 ms, with a liar that seals all that it may | 1,226, if rounds are joined at once | | 262 |

### On real processes

Eight members ran on a quiet Zen 3 with 32 cores and no AVX-512. Seven had three cores each, and the last one. Overloaded, that head saved 36,300 a second, which stands for what the slow member allows.
Each cell is thousands saved a second, and then p50 / p99 in ms, from one run of 5 or 6 s. `scripts/trial.py --workload peak --overload` made the load, and `taskset -acp` pinned the members before it began.

| Round trips | Offered | Before | The count | Both |
|---|---|---|---|---|
| 3 ms | 80% | 28.0; 345 / 457 | 29.0; 52 / 151 | 28.8; 49 / 123 |
| | 90% | 30.9; 440 / 678 | 32.3; 94 / 222 | 32.6; 100 / 175 |
| 30 to 60 ms | 80% | 27.1; 568 / 710 | 29.5; 254 / 392 | 28.8; 350 / 587 |
| | 90% | 31.0; 763 / 2,245, with 13,388 refusals | 31.6; 323 / 475 | 32.4; 346 / 573 |

**So the count brings nearly all of the gain, and these runs show none for the stretch.** Between sites it was slower, in a run during which the host withheld half a core. It stays for the simulator's figures and for the liar's pings.

With all of this entry's changes, the same head saved 42,900 a second in an overload, on another such machine. Three runs of 7 s were each offered 91% of that:

| Round trips | Share of that peak which was saved | p50 / p99, ms |
|---|---|---|
| 3 ms | 87%, 85%, 91% | 387 / 730, 481 / 1,159, 161 / 277 |
| 30 to 60 ms | 92%, 89%, 90% | 256 / 432, 247 / 406, 270 / 443 |

The slow member's core is full at any of these rates, and the host withheld most of a core in the second run at 3 ms. The peak itself was 40,200 in the first 4 s of its run, so the load was at its edge.

## Rounds back to back

A later run on sixteen Zen 5 machines was meant to try the headway, and by mistake had a build without it. Its gaps between seals were those of 0.9.0, which is how we knew. It saved 188,000 a second, and the bare program 448,000.
But it showed a second limit. Its slowest host lost 3.3 of its 8 cores, was a third idle, and still fell 50 rounds behind. It ran a round every 18 ms, of which 5 were the executing thread's own time.
Every round went back to the thread that votes before the next could start, and on such a host each wake-up takes milliseconds.

| Option | What came of it |
|---|---|
| One job runs all the rounds that are ready | Not built. The first round's signature would wait for the last. |
| **The next round waits in the executing thread's queue** | Kept. It runs only if the header before it has the height that was foreseen, and neither ends nor changes the head. |
| The same for a group's leader | Not built. A deposed leader can set only one round aside, and would have to load its state again. |

In the simulator, a member that takes 10 ms to wake keeps its waits under 250 ms at 85% of its capacity only with that queue.
On real processes, three members of 8 cores on a quiet Zen 5 with AVX-512 saved 490,000 a second with it and 473,000 without, in one run of 5 s each. **That shows no gain beyond the noise.** Their executing threads were only half busy, a quiet machine wakes threads quickly, and the driver ran out of entries to spend.

The headway also moved an old seed, in which a member then named an honest peer as owing a signature. That was true: the simulator's liar had given its seal to one member only, as it answered seals in beats and not those in a greeting. It now answers both, and the check is unchanged.

## A pause of 2 s

Sixteen members shared that quiet Zen 5, at 20,000 transfers a second, each set to two cores. Three pauses' backlogs were saved 357, 336 and 318 ms after their ends, with nothing refused. **That misses the goal of 250,** and is no better than 0.9.0's 240 to 360.

The others check the backlog during the pause, so all waits for the member that was paused. It ran the first heavy rounds 168 ms after it woke, and had signed the others' backlog after about 250. A few more rounds of 20 ms then took the rest.
At the 10.5 µs that a transfer costs at the peak, 40,000 of them fill two cores for 210 ms. Meanwhile a tenth as many more arrive, and the last round still needs its three steps. So the roofline with two cores is about 255 ms, and the goal needs more cores or cheaper checks. Nothing was changed for it.

## What is left

- **Sixteen machines still miss 0.8 of the bare program's peak.** [A run with all of this](../where-the-time-goes.md) was on other machines, with a worse network. Its slowest host was now short of processor time, and no longer idle.
- The busiest lane has room for about 3,600 transfers a round. With 30% of 350,000 a second, rounds can then be at most 34 ms apart. That limit is part of the format.
- A member takes about 11 µs a transfer with AVX-512, and the lent machines' tunnels about 5 more. So a host that is left with 4.7 cores can run about 290,000 a second, which is 0.65 of the bare program's peak there.
