# What one run of `pay` costs

**Problem.** After a million payments from one account, each run took over a second of CPU for one payment. A new journal's first run took most of
its 60 s time-out, said nothing meanwhile, and then blamed the head.

The figures are the command's own CPU time, on a busy machine, with two members and all files in memory. Ten files of 100,000 rows made the payments.

| | Before | Now |
|---|---|---|
| A later run, in a journal that has all those ids | 1.2 to 1.4 s | 0.03 s |
| A new journal's first run, once each | 41 s, silent | 27 s, with a line each second |
| The same with `--timeout 10` | Fails | Pays, as the time-out counts from the last page read |

| What grew | Change | Instead of |
|---|---|---|
| The check that [the cache is whole](history-is-the-record.md#a-cache-that-proves-it-is-whole) | Its sum is also kept by bucket, and a run checks only those of its ids. | Checking a bucket at first use: reading history touches them all, and a run that finds damage late must start again. |
| The list of the scope's ids, written whole | Files of at most 8,192, split by their next hex digit. | 256 files from the start, which cost a new journal 256 syncs; or a log, which is still read whole. |
| The journal's folder, listed for other scopes | Each id's file goes into a folder of its own. | Moving the scopes, which would hide a cache that someone copies in later. |
| The store's own log | It is emptied once it passes 2 MB. | Writing tables directly, which would make every fourth write a compaction. |

A bucket's sum changes only by differences, so damage in one that a run did not check is still there for the run that needs it. The sums are written only with a
sync. If they do not add up, as after a kill or under 0.5.0, everything is checked once.

**A wrong guess.** The first three changes were expected to be enough, but a run still took 0.32 s. The store replays its whole log at each open, also what it has
already put into tables, and starts a new one only at 64 MB. That run's was 21 MB.

**Not changed.** A first run must read all of the account's history. Its time goes on parsing JSON and on the store, and it does not fetch ahead.

## A file

`pay --csv` still checked the whole cache, and then listed every payment to find rows that repeat one. So ten rows cost as much as ten thousand.
A command's cache now also has each payment under a hash of its output. Those rows are in the sum too, as a lost one would let a renumbered file be paid again.

These are seconds of CPU against a million earlier payments, as medians of three. The two programs took turns, at a load of 100 to 170 on 32 cores.

| New rows | `--check`, before | Now | Paying, before | Now |
|---|---|---|---|---|
| 10 | 10.2 | 0.07 | 11.2 | 0.10 |
| 1,000 | 11.6 | 0.22 | 12.2 | 0.47 |
| 10,000 | 11.7 | 0.83 | 12.5 | 1.7 |
| 100,000 | 15.2 | 6.5 | 22.1 | 15.1 |

| Buckets | Verdict |
|---|---|
| 1,024, as `--id` had | A file of 1,000 rows touches 62% of them. Not built. |
| 65,536 for ids and as many for outputs, with 256 sums in a row | Chosen. Every run reads 2 MB of sums, so `pay --id` went from 0.04 to 0.06 s. A service checks everything anyway, and keeps none. |
| A tree of sums | Each record would write a row at every level. Not built. |

**What it did not gain.** 100,000 rows touch four buckets in five, so they still read most of the cache. Running such a file again takes 9 s, as before.
The journal grew from 303 to 397 MB. One without the new rows gets them at its first run, which took 29 s.
