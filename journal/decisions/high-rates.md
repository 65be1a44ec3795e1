# Past 250,000 transfers a second

## The problem

Three members with 8 cores each stopped at 317,000/s and 15.5 µs a transfer, with three cores of each idle. We had
blamed the one thread that executes, which was 70% busy, and planned to split it.

**That guess was wrong.** A part holds about 3,600 transfers, and a member started no round while two were unsaved. So the
busiest member could send 7,200 transfers for each save, whatever was idle. The limit was our own window.

## What was tried

One Zen 4 machine, 3 members, 2 million entries, single runs of 6 s. The settings are in `8bba9e8`.

| Change | Result | Kept |
|---|---|---|
| A member with a backlog seals at once, with up to 8 rounds unsaved; batches grow from 256 to 1,024 | 389,000/s at 13.5 µs, offered 500,000 | Yes |
| What counts as a backlog, at 250,000/s | 1 MiB: p99 89 ms at 15.4 µs. 256 KiB: 43 ms at 17.4 µs | 512 KiB, between them |
| No zeroing of segments once appends average 128 KiB, not 512 | 416,000 and 418,000/s at 12.6 µs, offered 420,000. The build before saved 383,000 of 400,000, but not on the same occasion | Yes |
| Data in memory | 398,000/s, so the disk was not far from the limit, and not the only one | |
| Huge pages for the whole heap | 380,000/s against 383,000, and 37 MiB more | No |
| One flat bitmap, prefetched, for the records that a checkpoint must keep | 418,000 and 419,000/s against 416,000 and 418,000 | No, and never committed |

The last was a bet on the profile, where keeping those records is a sixth of the executing thread. **That test showed
nothing:** both builds saved all that was offered. A ceiling must be measured with far more offered than is saved.

## The executing thread

Next, that thread was the limit. Its time is cache misses, and most of them walk the page tables as well.
`state_cost --round 2000` on a busy Zen 5 host, in µs a transfer:

| Variant | Plain | While frozen | Kept |
|---|---|---|---|
| Before | 2.2 to 2.5 | 3.1 to 3.3 | |
| A pipeline of five prefetch stages, between the transfers (`d825af1`) | 2.6 to 2.8 | 3.6 | No |
| One undo list for 32 chunks (`0392eb5`) | | 2.7, but a piece takes 135 µs, not 58 | No |
| **Work out a group's addresses first, and prefetch them in tight loops; undo offsets apart from values** | 1.9 | 2.5 to 2.65; a piece takes 78 µs | Yes |
| Prefetching the undo lists; huge pages | Noise; and huge pages stalled for 40 ms | | No |

We expected the pipeline to win, as it is the textbook way. But a prefetch that misses the TLB seems to stall like a load, so walks
overlap only when the requests stand next to each other. The benchmark had also misled us: it decoded transfers on the
executing thread, which left them in its cache. In a member they arrive cold, and are now prefetched too.

Freeing a large round's transfers moved to the compute pool. Three members on that host, offered 420,000/s, two runs each:

| Build | Saved a second | CPU, µs | MiB |
|---|---|---|---|
| Before | 256,000, 247,000 | 17.0 | 560 |
| New prefetching and undo | 324,000, 340,000 | | |
| And freeing elsewhere | 342,000, 349,000 | 15.4 | 512 |

## Sixteen members on separate machines

The machines had 8 virtual cores each, and a network made of tunnels that run on those cores.

| Offered | Saved | p99 |
|---|---|---|
| 100,000/s | All | 188 ms |
| 150,000/s | 140,000/s, and all in a second run | 229 ms in that one |
| 190,000 to 250,000/s | 169,000 to 180,000/s, in six runs | Seconds, as refused transfers are sent again |

We looked for the limit in three places.

- **The disks** took 176 to 218 MB/s. A transfer writes about 480 bytes of log, 290 of checkpoint and 100 of index, and
  another 480 if the segment is zeroed first. At 150,000/s the slowest member was the one with the slowest disk. That led
  to the change in zeroing, which did not raise the ceiling there (172,000/s): another member was then the slowest.
- **The busiest member's upload.** It takes 30% of the traffic, and sends each transfer 15 times: 240 to 300 MB/s. It was
  the last to execute by 16 ms a round, and links had megabytes queued.
- **Its processor** was half idle, and its executing thread 67% busy.

So our best reading is that the tunnels limit these runs. We did not measure their capacity alone. On a 10 Gbit/s network
that member would need a quarter of its link at 250,000/s.

## Growth that was not a leak

In a 30-minute soak with the usual shapes, memory rose from 240 to 815 MiB, and we feared a leak. But the checkpoints on
disk had grown in step. A payer with few entries spends fewer inputs than its shape asks for, so the workload itself adds
entries. The soak now has one input and one output in each transfer. That run also had one restart of 4.1 s, at about
three times the entries.

## What would lift it

None of this is built.

- Peers could pass on a share of each lane, which spreads the upload evenly for one more one-way delay.
- The executing thread also copies checkpoint pieces and answers clients, which other threads could do.
- Checkpoints of changes alone would save a third of the disk's bytes.
