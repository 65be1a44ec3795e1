# A quick start

## The problem

Every change needs every member, so a head stands still while one lone member restarts. The goal: a member is killed at 20,000 transfers a second, and the longest wait is 0.7 s with 2 million entries and 1.5 s with 10 million, with nothing refused.

`workloads/restarts.toml` kills one of three members every 10 s, so the kills fall before the first checkpoint and at every age of one. The driver starts it again 0.1 s later.
Before this work, on four shared cores of a busy Zen 5, its waits were 1.2 to 2.2 s. With 10 million entries they were 2.5 to 6.9 s, and 39,000 transfers were refused.

We had expected the checkpoint to be the cost. It was the smaller part. A checkpoint is due after a million units of work, and is written during the first third of the next million.
So a start replays up to 1.33 million units: a million transfers in large rounds, or 640,000 and 30,000 rounds with three members on a quiet machine.
Heavy traffic [puts checkpoints off](following-the-peak.md), which can double that. A set-up's wide transfers do, and they make four entries for each unit.

## The roofline

For the worst kill with 2 million entries and 8 cores. The costs of the parts were measured on the two virtual machines that we had.

| Part | Cost | Time, ms |
|---|---|---|
| The driver's gap, in which the killed process also frees its memory | 110 ms for each GB in small pages, and 10 in huge ones | 100 |
| Reading the newest segment and the spare, the checkpoint, and the log. All were written past the cache. | 64 + 85 + about 290 MB, at 1.5 GB/s | 290 |
| Beside that, hashing and decoding: chunks against seals, the ids of transfers and outputs, the pieces | 1.2 s on 7 cores | 170 |
| Beside that, new memory | 300 MB at 0.03 ms for each MB in huge pages that were just freed, 0.6 in small ones, and 2.3 in huge ones that the host has taken back | 10 to 690, shared by the threads |
| Beside that, running rounds on one thread | 12 cache misses a transfer, at about 20 ns if they overlap, and 130 if not | 150 to 240 |
| Links | They are up 5 ms after the folder has opened | 0 |
| The first rounds | | 50 to 100 |
| **In all** | | **About 450** |

## What each change gained

*Load* is from the process's start until its status shows the entries, with a cold page cache and no peers. Unless a row says otherwise, it is of a `quick` build on 8 cores of a quiet Zen 3 without AVX-512, with 2.1 million entries, 640,000 transfers and 30,000 rounds.
*Replay alone* is one process on four cores of a very busy Zen 5, with a million transfers that were decoded beforehand. Its runs differ by a fifth, so those rows are only sizes.

| Change | Gain |
|---|---|
| None | Load: 1.47, 1.42, 1.28 s |
| Threads fill the checkpoint's tables, the log is read in stretches, and other threads turn payments into lists (`fd3b5d45`) | Load: 0.99, 0.92, 0.86 s. The checkpoint took 75 to 90 ms of it, where the earlier loader's [took 230](a-leaner-executor.md). These three were timed only together. |
| Huge pages while it loads | Load: 0.75, 0.74, 0.72 s. The exit after a kill fell from 41 ms to 4. |
| Reads that pass the cache, against reads through it | The checkpoint: 55 to 64 ms against 65 to 72. The replay: nothing. They were kept so that sixteen members do not take 6 GB of new cache at once, which was not timed. A stretch that is in the cache is read from there. |
| Rounds are freed by the readers, two empty lists are not hashed, and TLS seeds its randomness beside the opening | Load: 0.74, 0.66, 0.65 s, on another day's folder. Timed only together. The seeding is about 30 ms. |
| Requests for memory ahead of use, against none | Replay alone: 0.65 to 0.77 s against 1.8 to 2.0 |
| A loaded table is one flat array (`a6852b02`) | Replay alone: 0.43 to 0.56 s against 0.57 to 0.62 |
| A second thread keeps the entries' index (`022e9ccd`) | Replay alone: 0.34 to 0.60 s against 0.56 to 0.90. It takes 190 ns a transfer, and leaves the first thread 340. |

**The checkpoint.** Its items are steps from the one before, so a piece means nothing by itself. One pass counts each run of 16 pieces, a sum gives each run its slots and numbers, and a second pass fills them in.
A run's first items belong to parents in an earlier run, so they go to stand-ins, which are joined at the end. No format changed.

**The log.** A stretch finds its rounds by the segment's tag, and needs no index. It takes note of no failure: whatever it lacks is read the old way, which has all the rules about damage.

**The replay** goes by the log's list of skipped transfers, so that the index can be kept ahead of the rounds. Each of those is still judged, and any verdict that differs fails the replay.
Deposits and a stay's rounds change entries in ways that the lists lack, so those rounds run in full.

## Where it stands

**These changes missed both goals,** and [a later one](#a-profile-of-the-load) meets the second. These are the longest waits of each kill, in ms, on the quiet Zen 3 with 32 cores. Each row is one run, where the goal asks for three, and every audit was clean.
A checkpoint's age at each kill differs between runs, so compare the ranges. The first kills of a run replay the set-up.

| Build | 2 million entries | 10 million, all just after the set-up |
|---|---|---|
| `fd3b5d45` | 1,184, 1,427, 772, 986, 1,054, 664, 805, 1,082; one refused | |
| With huge pages | 964, 1,152, 562, 773, 907, 657, 946, 1,015 | |
| With cheaper rounds | 899, 1,041, 488, 718, 886, 590, 712, 1,033 | 2,404, 2,525, 2,767; one refused |
| With flat tables and the second thread (`022e9ccd`) | 805, 946, 1,107, 602, 695, 889, 646, 742 | 1,883, 1,873, 2,025 |

In the last row nothing was refused. The process began 95 ms after the kill, had opened its folder at 150, had recovered at 460 to 970, and saved its first round about 55 ms later. So the load is all that is over the roofline, and the worst wait is 2.5 times that.

- **The last two changes show only with 10 million entries.** With 2 million, the replay alone got a third quicker and the waits did not. So the disk or the readers may now set the pace. [A later trace](#a-profile-of-the-load) showed that they do not.
  Other changes to the log landed between the last two rows too.
- **With 10 million entries** the checkpoint itself takes about 0.25 s of the 1.6, by its cost at 2 million. The rest replays wide transfers that a late checkpoint lacks: 6 million entries in the folder that we profiled. A head of that size in steady traffic has not been timed on a quiet machine.
- **A crowded machine gains little,** as a load's CPU time fell only from about 3.0 s to 2.2. On four cores of a machine with a load average of up to 500, the waits were 1.6 to 3.0 s, and 4.1 to 4.7 s with refusals.
  On the clearing day, 24 nodes that restarted together for an upgrade had recovered 1.4 to 2.8 s after their APIs were up, against 2.6 before. That run also had the hand-over in memory.

Not timed: 30 million entries, 100,000 transfers a second, sixteen members in a stay, and the starts of a group's node, a wallet and a watchtower. A group's node has the same loader.

## A profile of the load

A trace on the quiet Zen 3 timed each load's parts, in ms. Each row is one kill of a `quick` build with the switches of `cabdcac0`. Nothing was refused.

| Entries, and the second of the kill | The checkpoint | The replay | In which its one thread ran rounds | What it replayed |
|---|---|---|---|---|
| 2 million: 6 | None yet | 460 | 412 | The set-up, and 114,000 transfers in all |
| 16 | None yet | 610 | 554 | The set-up, and 314,000 |
| 26 | 62 | 134 | 107 | 269,000 transfers |
| 35 | 69 | 282 | 239 | 449,000 |
| 10 million, with the change below: 4 | 189 | 469 | 429 | 2.2 million entries of the set-up, and 75,000 |
| 14 | 194 | 590 | 542 | Those, and 275,000 |

**The one thread that runs rounds sets the pace,** and waits for the readers and the disk for only about 50 ms. It takes about 175 ns for each entry of the set-up, and 400 to 700 for a transfer with its share of the rounds. A checkpoint loads an entry in 25 to 35.
A profile of that thread has nothing to take out: a third of it asks for memory, and the rest is spread over the book's rules. The roofline above was 150 to 240 ms for it, so it is at two to three times that.

**With 10 million entries, the checkpoint was too old.** The first had 3.9 million, and [rested](following-the-peak.md#checkpoints) for half a minute, during which the next could not fall due. A rest now ends once the state has gained 2 million entries.
The start then finds a checkpoint of 7.8 million. The same two kills had cost 2.06 and 1.99 s, and now all was saved 0.88 and 0.93 s after the new process began, which is 0.1 s after the kill. The price is one more checkpoint while a head is being filled.

**With 2 million, the goal is missed until the first checkpoint.** The set-up is half a million units of work, and the format lets no checkpoint fall due before a million. So for some 20 s a start replays all 2 million entries.
Only another rule in the format, or a second thread for the book, would shorten that.

## What failed, and wrong guesses

- **One request for memory between the steps of each transfer.** Each waited for its own walk of the page tables, and a transfer took 1 µs. In groups of some hundred it took 0.6.
- **Real loads in place of requests,** in case the processor drops those: 0.74 to 0.85 s against 0.62 to 0.77. Requests for the second cache alone changed nothing.
- **Huge pages can lose.** With 10 million entries, just after a process with small pages had been killed, the checkpoint took 1.1 s against 0.55. This host takes free memory back, and a huge page is always a wholly free one. After a process with huge pages it took 0.45.
- **We blamed page faults for a slow start after a set-up.** They were 2% of it. The checkpoint had 3.7 of the 10 million entries, and the rest were replayed.
- **The first stretches missed about one round in 700,** when a record ended in a block that had been padded. The old way then read it, so only a count of the rounds showed that.
- **Opening seemed to take 0.3 s.** Our own script started one folder again and again, and each start left another spare segment to be scanned.

## What was not built

| Option | Why not |
|---|---|
| Keep the state in memory that outlives the process | A crash can tear it, and it helps no machine that has lost power. |
| A checkpoint twice as often, or an unsynced image between two | The first is 85 more bytes a transfer. Both list the whole state while rounds run, and the main job's p99 already suffers from that. |
| Split the replay by account | An output takes over its input's charge, and accounts and owners are numbered in the order that they appear. It would be a second copy of the book's rules, for at most the 340 ns that are left. |
| Skip the spare segment when the folder opens | About 25 ms. Only a scan tells a spare from a segment whose first block is lost. |

## Crashes

A load writes nothing, and trusts only what the log and the checkpoint's hashes vouch for. `jobs/reading/tests.rs` stops a start at each of its writes, by a kill and by a power cut. It then requires the best certificate from the log alone, and the same image from the next start.
`tests/processes/restarts.rs` kills a real member ever later in its start, with a disk that loses unsynced writes. Each time, the folder must have a certificate for all that was saved, and must be locked or else untouched. Another test there contests a close while the load never ends.

A model-written script of faults under load, with its own checker, found nothing on `022e9ccd`: one run with lone members and one with groups and watchtowers, both with kills that lose unsynced writes. Neither did one that sends each transfer only once to a group.

## What it costs

A load starts up to 24 threads for a moment, whatever `cores` says, as the whole head waits for it. It reserves about twice the address space that the tables need, and touches only what it uses. Its peak memory rose from about 275 MiB to 326.
