# Volumes: history's index and catalog in the object store

## The problem

At 20,000 transfers a second a year makes 8 million parts and 15 TB of index. With an object store the parts left the disk, but each left a file and a name in memory, and all the index stayed.
Default ext4 refused names from 5.2 million on. A new disk checked and indexed every part again, which takes 4 to 23 days for a month of history.

## Options

| Option | Verdict |
|---|---|
| Larger parts | Not built. The log can be cut only behind a finished part, and a part is read whole to be adopted. It would also leave the index. |
| A local catalog in an embedded store | Not built. It still grows, by 320 MB of names a year, and does nothing for a new disk. |
| Upload each index file as it is | Not built. The disk bounds a file's size, so a year has 30,000, and a miss must ask each. |
| Merge them in the store, with the catalog inside | Chosen. A year has about 40 volumes. |

The volume reuses [our own runs](history-index.md), as their pages can be fetched by range and checked one by one. Part names are ten postings each under hashes that no key has, so one merge and one look-up serve both.

A part that a reader needs is *borrowed*: its table is fetched, and it is held like any stored part for a while. So all the existing handling of lost and damaged objects applies unchanged.

Readers must not block, and a resend is judged only once each time that it is sent. A look-up that fetched one page at each try would need eight resends. So a reader leaves an errand, which goes on to ask for the block.

A store that dropped a posting would make a member deny a saved transfer, and a checksum does not prevent that. So each page bears a hash under a key from the member's head key. A label also has the header hashes at both ends, which tie it to the member's chain.

## What it costs

- An id that is not in the local index needs the store. Until now only a hit did. A verdict therefore asks the store only if the disk's answer is `not_here_yet` or `input_missing`.
- Peers cannot stand in for shelved rounds while the store is merely away, because no table is at hand to tie their offers to. They can once it has lost them. Meanwhile [their receipts](../bugs/peers-cannot-stand-in-for-a-volume.md) answer for saved ids.
- One damaged page condemns its whole volume, whose rounds are then `not_here_yet` until their parts are indexed again.
- Each node of a group has its own volumes, so that none deletes what a mate relies on.

**The main job's p99 and peak with a store have not been measured.**

## Measurements

`cargo bench -p headwater-store --bench history -- --object-store --history-mib 16 --rate 100000 --transfers N`, one run each on three cores of a busy Zen 5 machine.
That limit makes parts of 1 MB and volumes from 4 MiB, so a short history has several tiers. A folder stands for the store.

| Transfers | 100,000 | 1 million | 10 million |
|---|---|---|---|
| Files in `history/`, and their MiB | 36, 3 | 81, 4 | 85, 4 |
| Volumes | 4 | 10 | 10 |
| Opening the store, ms | 28 | 26 | 24 |
| Memory after 600 look-ups, MiB | 33 | 84 | 95 |
| Reads of the store for a hit, and for a miss, with warm caches | 0, 0 | 5, 3 | 11, 7 |
| A new disk takes the volumes and answers for snapshot 1: ms, and reads | 28, 13 | 85, 31 | 70, 34 |
| Making and merging volumes, µs of CPU a transfer | 0.33 | 0.64 | 0.97 |

Each tier costs about 0.3 µs a transfer, so the six tiers of a year come to 0.04 core at 20,000 a second.

**A year is extrapolated.** With the default limit the disk keeps 8,192 tables and about 40 labels, and a miss reads two to five pages of each volume, 64 volumes at once.
A new disk must first check the parts above the newest volume, up to 256 MiB. At the 26,000 to 170,000 transfers a second that were measured before, that is 7 to 45 s.

A run of three members at 1,500 transfers a second had folders as stores, `history_mib = 128`, a limit on age at two of them, and six kills, power cuts and old or empty disks.
The member with volumes kept 96 to 133 MiB on its disk while its store grew to 610 MiB, and used 56 to 126 MiB of memory. Its files still rose, to 105, as it keeps 512 tables.
The run was stopped after 33 minutes, **before its audit**, because the machine was needed. Its four restarts took 0.14, 0.25, 0.54 and 0.44 s.

The same run squeezed into 5 minutes, with eleven faults, `history_mib = 16` and volumes at two members, passed its audit. An empty disk there had all its 71,000 earlier snapshots within 2 s.

## What failed

- We first gave volumes a floor of 64 MiB, which kept them out of every test of real members. Without it, those tests showed that a new disk did not compare an adopted volume with the store's listing, and named no snapshots for a lost part.
- All of a local run is read for any of its rounds. Cutting volumes of one size from the huge run that an upgrade finds would have taken quadratic time, so such a run becomes one volume.

## Under faults

A model tester ran two members against a small S3 server, on a bucket and disks that 0.7.0 had written. All the while it looked up and resent old transfers, sent rivals of them, and read receipts and a feed.
The store was away, hung, slow, flaky, empty, forgetful or garbling. It lost, spoilt or swapped pieces, lost labels, its whole index or a part, and went back in time.
The node was killed at five steps of a move, and got old and new disks. With a peer that kept all history, no answer was wrong in those 18 faults, and all answers were back within 42 s.

With a peer that kept none, the garbling store showed a loss that 0.7.0 has too. A part that read as damaged was salvaged, and then found sound and counted as stored again.
A damaged object was deleted once its rounds were in stored parts, and that part itself counted as one. A second garbled reply then deleted the only copy. Now only other parts count.
While such a store garbles and no peer has the rounds, answers are `history_gone`, which is not final. They were right again 25 s after it stopped.

Reading the code showed a wrong answer beside it. An owner's last saved total took unsaved rounds back out without their offers, which that total counts. Both have tests that failed first.

`a_node_settles_once_the_store…` had once timed out at a node that had already settled. Four copies on one core showed it in one run of ten. The node had salvaged the final rounds from log files that were cut and not yet reused,
so it was halted for only 12 ms, and needed no store. That is right, and the test's premise was wrong. It now trades until no log file has those rounds.
That never ended in two runs of three, because the log reused its newest free file first, and so could keep the oldest for good. It now takes the oldest.

## With a limit on age, and with no store

Under `keep_days`, a volume spans at most a sixteenth of the limit, and expires as a whole. Expiring its parts one by one would have needed the catalog, and so the store, at every start.
No volume is begun for the oldest eighth. Otherwise a large one would be overtaken by the limit, given up and begun again for ever.

| With no store | Verdict |
|---|---|
| A built-in folder as the store | Not built. It writes each part twice, makes every old resend ask twice, and its merges could eat the room that is kept for an exit. |
| Subfolders that a start lists | Not built. It ends ext4's refusals, but a start and memory still grow, by 375 bytes a part. |
| *Drawers*, whose names say their rounds | Chosen. A year has 8,000 names, and at most 64 drawers are known part by part. New parts become durable as before, and are only moved later. |

The index of such a node stays on its disk, in a few files. It is a tenth of the history beside it.

## An audited hour

`scripts/soak.py` ran three members at 1,000 transfers a second on two cores of a busy machine, with `history_mib = 32`. Member 0 had a store, member 1 a store and a limit of ten minutes, and member 2 only that limit.
Every ten minutes brought two kills, a power cut, an old disk, an empty disk, and 42 s with the stores away. The build had none of [the statements' changes](statements.md), nor those for [a wiped member](a-wiped-member-on-a-thin-link.md).

The audit was clean, and none of 8,719 look-ups of old transfers got a wrong answer. These are medians, but for the restarts.

| Minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
|---|---|---|---|---|---|---|
| A second's p99, ms | 28 | 27 | 32 | 27 | 28 | 29 |
| Saving again after member 0 was killed, ms | 130 | 211 | 131 | 121 | 256 | 181 |
| Member 0's MiB of memory, and files | 102, 64 | 127, 153 | 135, 185 | 135, 193 | 148, 171 | 155, 202 |
| Its MiB on the disk, and in the store | 43, 81 | 45, 240 | 44, 396 | 44, 543 | 45, 701 | 44, 855 |
| Member 1's memory and files | 120, 110 | 132, 168 | 148, 172 | 150, 169 | 126, 158 | 144, 169 |
| Member 2's | 72, 86 | 73, 137 | 75, 142 | 74, 219 | 72, 136 | 74, 144 |

All is flat from the second or third column on, except that **member 0's memory still rose**. Its caches of the store hold up to 80 MiB and are the likely cause, but that is not shown.

## What is left

1. The cost to the main job, and an hour on the newest build.
2. A resend of a transfer that only a volume knows is always told `not_here_yet` once.
3. Parts that 0.7.0 put in the store stay in its top folder, which each daily audit lists whole.
