# Taking the transfers' work off the thread that votes

## The problem

Release 0.5 saved half of what 0.4 did at the peak: 185,000 a second against 360,000, with three members of 8 cores. One thread
was 98% busy while half of the machine idled. Executing was 37% of its work, judging its own clients' transfers 28%, checkpoint
pieces 14%, and answers the rest. Every vote queued behind all of that.

## Options

1. **Lend the state to one job at a time.** No lock is needed, but judging, reads and pieces then all queue on one thread, and each
   takes a trip through the voter. Not built.
2. **Publish a copy of what changed**, for judges to read while the next round runs. Every write is then made twice. Not built.
3. **One lock on the state, and jobs that take it.** A job sees one whole, numbered round because it holds the lock. A load makes a
   new lock, so a job on the old state is void. Chosen.

Judging takes the lock only to copy out its batch's inputs, with the prefetching that execution uses (`Excerpt`). The own lane, resends,
packing and answers come afterwards, with no lock.

The intake was not rewritten as a thread. It is *lent* whole to a job, with an outbox of its own, and takes its mail in order. So the
core still has no threads, and the simulator runs each turn at a random moment. The first build passed every seed and mutant.

A trip to another thread costs more than a small round. Work on fewer than 256 transfers is therefore done in place, if the lock is
free. Half of the simulator's worlds set that limit to zero.

## Numbers

Three members on separate machines of 8 Zen 5 cores, with no other change, saved 233,000 a second in each of two runs. The busiest
member's threads, in cores:

| Voting | Executing | Intake | Checks | History | Log | Links and clients | Checkpoints |
|---|---|---|---|---|---|---|---|
| 0.10 | 0.35 | 0.39 | 1.82 | 0.81 | 0.43 | 0.44 | 0.17 |

Release 0.5 was not run on those machines, so this shows where the work went, and no gain by itself. At 20,000 a second, executing
in place or not made no difference: p50 / p99 of 16.6 / 25.6 ms against 15.8 / 25.4.

## What we got wrong

- We expected the peak to follow at once. The next limit was fresh memory: see [following-the-peak.md](following-the-peak.md).
- A round that is running must stay among the parts, or a greeting on a new link would leave it out.
- The state can be one round past what the voter knows. Settling, replaying and a change of role each had to wait for that.
