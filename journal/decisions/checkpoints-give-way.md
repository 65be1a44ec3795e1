# Letting rounds go before a checkpoint

## The problem

[Near the peak](following-the-peak.md#near-the-peak), every refusal on separate machines fell in a checkpoint. We guessed that listing
the image keeps rounds from the state's lock.

All runs here have 3 members of 8 cores and 2 million entries, on idle virtual machines of 32 AMD EPYC cores without AVX-512. They were built with
`--profile quick`, and had the audit on. **No run below the peak refused anything, before or after.** The dips in rate and the long waits did appear, so we judged by those.

```sh
scripts/trial.py target/quick/headwater --workload peak --set members=3 --set 'weights=[3,2,1]' \
    --set 'owners=[100000,60000,40000]' --overload --series --rate 240000 --seconds 20 -- --member-cores 8
```

## The cause

We put timers around the lock. This is one member in one run at 227,000 a second, which was 90% of that machine's peak. Shares are of the time.

| | Rounds hold it | Rounds wait | Judging holds it | Judging waits | Listing holds it | A second's p99, ms |
|---|---|---|---|---|---|---|
| Between checkpoints | 50% | 1% | 5% | 28% | | 75 to 101 |
| During one | 49% | **33%** | 5% | 51% | 37% | 143 to 298 |

So the guess was right. A piece takes about 550 µs, and a checkpoint has some 1,100. A writer that is 32 pieces behind its pace kept the lock for
all 32, which is 17 ms. That looks like a rule for emergencies, but here the mean job had 28.

We had also blamed the frozen state for dearer spends. A transfer took 2.26 µs with it and 2.19 without, so on these machines that is small.

## Options

One run each, with the timers on. *Giving way* means that a round waits for one piece at most. *The share* is `WRITING_SHARE`. The two machines differ,
and the host withheld up to 2.9 cores in the runs marked \*.

| Variant | p99 at 227,000/s, ms | Thousands a second at the peak | On another machine: p99 at 202,000/s | At the peak |
|---|---|---|---|---|
| As it was, with a share of a third | 266, 167 | 252\* | 127 | 225\*, 235\* |
| Giving way | | | 93, 125 | 258\*, 282 |
| Giving way, with a share of 0.6 | | | 80 | |
| Giving way, with 0.9 | 97 | | 75 | 292 |
| A share of 0.9 | | | 85 | |
| A share of 1.7 | 91 | 299 | | |

A larger share does best here. But a restart replays that much more, by arithmetic 570,000 transfers at 0.9, which we did not time. It also
[lowered the peak](following-the-peak.md#the-slowest-host) on separate machines. So we measured giving way in full, as it leaves the pace alone.

| Not built | Why not |
|---|---|
| Cheaper pieces | In a profile of `state_cost`, the largest part was the second walk of each list, after the prefetch: about 150 µs of 490. Removing it would shorten the dip, and leave it. |
| A frozen image that needs no lock | Spends touch nearly every chunk of the table within a few rounds, so copying on write means a second table of 122 MiB. Sharing the records needs unsafe code. |
| Listing under the read lock | It frees judging, but rounds would wait as before. |

## Giving way, in full

In `CheckpointWriter::write_more`, a job is pressing only if the log is over its limit, or the next checkpoint would be due. A writer that is merely behind
still skips its turns. Old and new took turns four times, with no timers, after one unlisted run of each at the peak (241,000 and 270,000 a second; 586 and 629 MiB).

| Measure | As it was | Giving way |
|---|---|---|
| At 240,000/s for 20 s: p99, ms | 428, 444, 372, 276 | 172, 168, 136, **400** |
| p50, ms | 75, 96, 69, 65 | 86, 78, 71, **130** |
| Thousands saved in the worst second | 190, 194, 192, 212 | 224, 227, 232, 216 |
| The most memory, MiB | 527, 552, 539, 511 | 507, 494, 500, 546 |
| Cores that the host withheld | 0.1, 0.7, 0.1, 0.0 | 0.3, 0.2, 0.1, 1.2 |
| Offered 520,000/s for 10 s: thousands saved a second | 254, 246, 276, 259 | 272, 273, 278, 267 |
| The most memory, MiB | 607, 621, 622, 618 | **635, 637, 643, 648** |
| 16 members at 20,000/s: p99, ms | 38, 36, 38, 36 | **46**, 35, **43**, **50** |
| The most memory, MiB | 292, 289, 287, 289 | 293, 287, 293, 293 |
| Cores that the host withheld | 0.1, 0.1, 0.3, 0.1 | 0.9, 0.0, 0.6, 0.9 |

The p99 near the peak falls by more than half, except in the run that lost most to the host. The peak's median is 6% higher, which is inside the old runs' range.

**An overload takes about 20 MiB more, in every run.** Listing then gets only what rounds leave, so the image stays frozen about twice as long. We think that
the spent entries kept for it are the difference, but took no heap profile.

The longer waits at 20,000/s follow the withheld cores run for run, and a writer at that rate should seldom be 32 pieces behind. A second series, with all of the release's last changes, did not repeat them:

| Four alternating runs | Before | After |
|---|---|---|
| 16 members at 20,000/s: p99, ms | 46, 38, 53, 35 | 38, 46, 32, 37 |
| Offered 520,000/s: thousands saved a second | 262, 253, 246, 271 | 259, 258, 294, 274 |
| The most memory in that, MiB | 624, 633, 615, 625 | 630, 650, 642, 639 |

## Decision

**Kept,** though memory at the peak already misses its goal: shorter waits near the peak matter more. The next thing to try is a smaller `Kept`:
it takes 72 bytes an item, in runs that may be half empty. Only separate machines can show whether giving way ends the refusals.
