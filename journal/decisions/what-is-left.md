# What is left

Every planned feature is now built. Most goals for speed are missed.

## Correctness first

No loss or wrong answer that we can reproduce is open. These are the weak places.

| Weak place | Details |
|---|---|
| The wallets' simulator now has a bolder thief. Its last long sweep failed in 2 of 50,000 seeds. Both are fixed and 16,000 new seeds pass, but more faults may remain. | [allowances-that-hid-faults](../bugs/allowances-that-hid-faults.md) |
| Where two endings compete, the simulator now lets a wallet say `stopped`, even if it has all history. | [A wallet's book](../../docs/book.md) |
| `wallet move` believes that it has the last head's data, and that programs have read their feeds. An account that is added to the file afterwards is taken to be new. Each tester who tried this command found a new slip. | [a-successor](a-successor.md) |
| A wallet once took 3.3 s to leave a leader that was cut off, and we do not know why. It leaves none quickly if the whole group has one DNS name. | [a-slow-leader](a-slow-leader.md) |
| A leader whose thin link delays only some peers does not hand over. | [a-slow-leader](a-slow-leader.md) |
| Ledger snapshots, volume labels, wallets' tables, groups' trailers, S3 listings and `Found::Packed` have no fuzz target. | [Testing](../../docs/testing.md) |
| If 0.7.0 had already dropped a `pending` child's maker, the child waits until it expires. | [watching-makers](../bugs/watching-makers.md) |

## Speed

The last work before the release was meant to be on these. None was done, because testers kept finding wrong answers, and those come first.

| Work | What is missing | Details |
|---|---|---|
| The main job's wait | Its p99 is about three times the prototype's. With history, checkpoints and indexes paused it was less than half as long, so those writes come first. | [what-a-step-waits-for](what-a-step-waits-for.md) |
| The clearing day | Its waits miss by far, and it has not run on a quiet machine. | [the-clearing-day](the-clearing-day.md) |
| Groups | Both their wait and their peak miss. On one machine they share a disk and cores, which hides what the design costs. | [a-groups-step](a-groups-step.md), [relaying-entries](relaying-entries.md) |
| The peak | Rate, bytes, memory and the restart miss. No run was made on many machines. | [twice-the-peak](twice-the-peak.md) |
| The wallet | Its wait, many sub-accounts at once, the rebuild, and a swap's wait. | [a-faster-wallet](a-faster-wallet.md) |
| Age | Statements of quiet addresses, a wiped member on a thin link, and what readers cost the main job. | [statements](statements.md), [a-wiped-member-on-a-thin-link](a-wiped-member-on-a-thin-link.md) |
| Changes | An upgrade's longest wait is just over 3 s. A departure is not timed under full load. | [staged-upgrades](staged-upgrades.md), [amendments](amendments.md) |

### The last timings

Two builds ran in turn on a quiet Zen 3, with eight members of four threads each at 20,000/s, for 6 s. The work between them gained nothing here, and groups may have become slower.

| p99, in ms | `325add29` | `124d40e5` |
|---|---|---|
| Lone members | 12.8, 13.4, 14.3 | 15.0, 12.7, 12.2 |
| Groups | 23.6, 29.9, 31.8 | 33.5, 42.8, 25.8 |

With AVX-512, on a Zen 5 whose host withheld one or two cores, three members saved 479,000 and 519,000 a second. One run of 0.7.0 between them saved 445,000. That is too few runs for a ratio, but it is far from twice.

Both times we also meant to time the main job, and got no comparison. `scripts/speed-table` builds before it runs, which seems to have used up our time limit. Call `scripts/trial.py` with a built program instead.
