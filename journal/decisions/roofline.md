# What a save must cost

The limits of the hardware for the main job: 16 members, 20,000 transfers/s of 330 bytes, and 250 rounds/s of 80 transfers.
This page is arithmetic on the costs of the parts, which come from [signatures.md](signatures.md) and
[high-rates.md](high-rates.md), at 3 GHz with AVX-512. The costs of system calls are estimates. What whole members do
is in [performance.md](../../docs/performance.md).

## For each round, at each member

| Stage | Cycles | To each peer | To disk | Syncs | Threads woken |
|---|---|---|---|---|---|
| Seal | One signature, 36,000. Its write is the last hold's. | 170 bytes, and 330 for each of its own transfers | | | 15 peers |
| Check | 80 x 25,000, and 400,000 for each batch | | | | A worker and the member, for each batch |
| Execute | 80 x 6,000 | | | | |
| Log and sign | One signature, and 15 writes and reads of about 20,000 each: 640,000 | 100 bytes | 80 x 480 bytes, and 3 KB of seals and header | 1 | The log, the member, 15 peers |
| Certify | A batch of 15: 600,000 | | | | |
| Log and hold | As for signing: 640,000 | 130 bytes | 1.5 KB of certificate, and 1.7 KB of holds | 1 | The log, the member, 15 peers |
| Save | A batch of 15: 600,000 | | | | The clients |

Each sync also rewrites a part-filled block, 4 KB on average with its padding.

## What follows

| | For each transfer | For each round | At 20,000/s, for each transfer |
|---|---|---|---|
| CPU | 8 µs to check and 2 to execute | 0.85 ms, and 0.13 for each batch | 22 µs with one batch a round, and 27 with four, before history, checkpoints and clients |
| Disk | 480 bytes of log, 100 of index, 240 of history, 90 of checkpoint | 14 KB | 1,085 bytes; 1,640 while new segments are zeroed |
| The busiest upload | 30% x 15 x 330 = 1,485 bytes | 6 KB | 1,560 bytes |

- **25 µs a transfer needs fewer rounds, and a short wait needs more.** Over half of the cost is the round's. Only a cheaper
  round serves both, and a third of a round is the two batches of votes.
- **900 bytes to disk is below this design's limit.** The log and history each hold every transfer. They would have to be one file.
- **500 bytes of upload cannot be had while lanes are sent direct.** If each peer passed on a fifteenth of every lane, the busiest
  member would send 30% x 330 + 70% x 330 x 14/15 = 315 bytes, for one more one-way delay.
- **400,000/s** takes 3.2 cores of checks, and 0.8 of the one thread that executes, which also packs, answers and makes
  checkpoint pieces. Sent direct, it takes 4.8 Gbit/s from the busiest member, and 360 MB/s of every disk.
- **The wait** is at least half a round's spacing, the check and execution, two syncs, two batches of votes and five one-way
  delays. On one machine that is 2 + 0.6 + 1.2 + 0.4 + 0.5 = 4.7 ms at the median, if no member is slower than the rest.
- **Without AVX-512** a check costs 20 µs, so 16 members need 6.4 cores for checks alone. All want them at the same
  instant, so 32 cores are the limit on the wait long before they are full on average.
