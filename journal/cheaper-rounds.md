# Making a round cheaper

## What was known

At 20,000 transfers a second, with 16 members on one machine, no single cost decided the wait. In release 0.5, p50 / p99 were about
18 / 33 ms at 57 µs of CPU a transfer. Dropping every signature check gave 13.1 / 26, and dropping history and zeroing too 11.5 / 23, where the
bare message pattern took 7.2 / 16. The member's thread was 59% busy, and 55% of that was sockets, TLS, channels and wake-ups. Spinning,
`O_DIRECT`, priorities and other windows had gained nothing.

## What was kept

- The thread that votes reads and writes its peers' sockets itself, with no task or channel for each message.
- Heavy lanes and history use a second connection, on other threads.
- History is fed from memory, and segments are recycled.

Together, in one pair of runs of 7 s: p50 14.0 ms against 19.0, 59 µs against 67, and the 16 voting threads took 8.4 cores against 10.2.
The p99 was 44 against 37, with stage logs and a profiler on in the first. **These changes were not timed one by one.**

## What gained nothing

Variants took turns of 2 s within one run, on 32 Zen 5 cores. Each figure is the median of four turns. The switches are in `9569d92`.

| Variant | p50 / p99, ms | CPU, µs |
|---|---|---|
| A poll for every message, as released | 16.2 / 25.4 | 60.6 |
| A poll only for the vote that completes a set (`6f7c877`). All rows below have this too | 16.6 / 25.6 | 59.5 |
| And a nap of 100 µs after the other votes | 16.4 / 25.7 | 58.5 |
| Votes checked on the pool | 18.9 / 32.3 | 64.1 |
| Every round executed on its own thread | 15.8 / 25.4 | 61.6 |
| Two batches of checks a round, not four | 17.3 / 32.3 | 58.0 |
| And none under 40 transfers | 17.9 / 35.3 | 59.8 |
| Two batches, and up to 40 checked in place | 17.1 / 27.0 | 56.2 |
| Streaming only with a seal or a signature | 17.4 / 26.9 | 60.4 |
| A tick of 3 ms | 17.7 / 33.2 | 59.3 |
| A round starts once the last is saved | 15.7 / 26.0 | 55.3 |
| Two unsaved rounds | 19.0 / 32.7 | 66.1 |
| Background threads at a lower priority | 16.3 / 24.8 | 60.8 |
| No checkpoints at all | 15.1 / 24.5 | 59.4 |

We expected most from skipping polls, as a round brings 45 votes. A poll turned out to be cheap beside the wake-up before it.
Waiting for the save costs 7% less CPU here, but between machines it would leave the network idle, and we did not measure that.

## What limits it

A round takes 7 to 9 ms from its first seal to its last hold, and a transfer first waits for the one before. The two syncs are 1.5 and 1.8 ms
of that, checking and executing 2.6, and the two sets of votes 1.2 and 1.6. Of 17.7 busy cores, about 4 are in the part of a signature
batch that sums its buckets, which is largely a fixed cost, and 5 are in the kernel. A verifier that is cheap for 16 to 40 signatures is
the most promising next step. The library that we use has no tables for known keys.
