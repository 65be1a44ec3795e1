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

Without AVX-512, the same build gave 19.5 / 35.8, with votes checked on the pool 17.3 / 29.9, and with no round executed in place 18.5 / 30.2.
The first of those two is the opposite of the table's result, and the second did not hold up below.

## Many switches in one run

Four turns cannot show 5%. So each second of a run drew every switch at random, and a fit on the logarithms told their effects apart.
Cells are the change in percent, over 318 seconds on 32 Zen 3 cores **without AVX-512**, built with `--profile quick`. The fit's errors are about
1, 1 and 0.5. It cannot see two switches that help only together. "Add switches for a round's costs, drawn afresh each second" has the script.

| Switch | p50 | p99 | CPU |
|---|---|---|---|
| A round starts once the last is saved | +14 | +17 | -8 |
| Two batches of checks a round, not four | +16 | +11 | -11 |
| Up to 40 transfers checked in place, not 12 | +5 | +4 | -2 |
| Streaming only with a seal or a signature | +5 | +5 | -2 |
| No streaming with a signature | +6 | +4 | -1 |
| Every round executed on its own thread | +3 | +1 | 0 |
| A nap of 50 µs after each wake-up | +9 | +8 | 0 |
| Small chunks joined before they leave ("Join small chunks that are streamed together") | +1 | +2 | +1 |
| History written every 80 ms, not 20 | -2 | -3 | -1 |
| Upkeep every 80 ms, not 20 | 0 | 0 | -2 |
| A scheduler slice of 100 µs for the voter, the log and the network | -4 | -4 | +1 |
| `SCHED_IDLE` for history, checkpoints and upkeep | -4 | -6 | +2 |

- **Fewer, larger rounds or batches buy CPU with more waiting.** We had hoped that they would lower both.
- Nearly every transfer travels as a chunk of its own, so we expected 5% from joining them. It gained nothing, and was removed.
- The short slice needs unsafe code. Idle threads would starve at the peak, and a checkpoint's would hold the state's lock meanwhile. Neither was kept.
- With no zeroing, and old files dropped from the cache, one run gave 21.8 / 34.1 ms at 62.7 µs, against 19.5 / 33.2 at 64.4. The machine's first run, whose page
  cache went into fresh memory, gave 23.7 / 41.8: a benchmark needs a run to warm up.
- Holds are still checked before a save. That is 0.1 to 0.4 ms a round, and without it a liar could leave a `saved` with no receipt.

That commit's switches are a second set, **most of them not yet measured**: a seal that waits to share the hold's write, votes checked while their set lacks two,
checks started during a sync, and split batches.

## What limits it

A round takes 7 to 9 ms from its first seal to its last hold, and a transfer first waits for the one before. The two syncs are 1.5 and 1.8 ms
of that, checking and executing 2.6, and the two sets of votes 1.2 and 1.6. In a trace, a member made about 46 writes to its peers a round, and 40 reads.

| µs for each transfer at each member, on Zen 3 | |
|---|---|
| Signatures on the pool: peers' transfers | 26 |
| Signatures on the voter: votes, and small batches | 7 |
| The voter in the kernel | 7 |
| The rest of the voter: TLS, the poll, execution, the allocator | 11 |
| The rest of the pool: decoding and hashing | 7 |
| The log, history, upkeep and clients | 6 |

With AVX-512, signatures were a third, in a profile on a crowded machine. No other function has more than 4%. We expected a verifier for small batches
to be the next step, but [no library that we have gives one](signatures.md#small-batches-again).
