# What is left

Every planned feature is now built. Most goals for speed are missed.

## Correctness first

[The README](../../README.md#known-issues) lists the open bugs. Each model tester of a fix for 0.9.0 found new bugs or another route, so expect more.

### Fixes that no tester has tried

The pages, in a browser. A full disk. Stores' checkpoints in a move, the ledger's check of its journal, and shared rounds for late webhooks. Peers' and mates' extreme numbers, on real processes.
Fetching from a leaver, a joiner's watchtower, a close through a mate that cannot lead, and the 202 of an order. The second fixes of the scouts, of a take-back's trace, of `whole` batches and of moves. Spare copies of a revocation.

`wallet move` is the weakest part. Each of its testers has found new losses, and its rules run in no simulator. What a journal knows of earlier heads is in four files of its own, which a new journal lacks. In the book, it would reach every journal.

### Checks that ask too little

Many new tests were written with their fixes, and were not run without them. Each bug's file says which.

| Check | What it can hide |
|---|---|
| The wallets' simulator allows `saved` for a thief's copy if a gap hid the first ending, and `stopped` at a wallet that lacks a sweep. It runs no signatures, manifests or caches. | Wrong endings. |
| The last 46,000 seeds of the wallets had four failures, read as the two open bugs about `stopped`. No sweep of 500,000 was made, or of new seeds in each other world. | More rare wrong answers. |
| `failed-seeds.txt` no longer replays its failures. | Those bugs coming back. |
| The simulator changes no group's members. | Amendments with groups, and traces there. |
| The test of old connections takes the best of up to eight trials. | A guard that is only sometimes blind. |
| The restored checks of pending links and of `rivals.rs` were not shown to fail. | Their own stalls. |
| Two successors of `formers.rs` are weaker: a thief's memo needs `--disowned`, and the one for 0.6.0 checks only the feed. | A stranger's memos ending ids. |
| `stored_files.rs` makes `open` and `stat` fail, and not `read`. It has no volumes, groups or staged programs. | Errors that become defaults. |
| `pay_through` allows `unknown` after 2.5 s in every test that uses it. | A group that stays leaderless for long. |
| No test rescues or refunds with a key that is replaced in the head, and not yet revoked. `notes.rs` no longer has a book that adopted nothing. | Losses in those states. |
| The hand-over of a `whole` batch is tested only at an `own` member. No test has an undated failure whose journal a move is not given. The test of `rekey --book` never resends with the first wallet running. | Ids paid twice, and split batches. |
| [Three late fixes](../bugs/three-slips-in-late-fixes.md) have no test. | Those being undone. |
| No test covers freeing a full disk, or 0.8.0's programs on a ledger with revocations. | Those being undone. |

### Leads

| Part | Lead |
|---|---|
| Load | One run of the main job had a p99 of 540 ms, and refused transfers. The stall of overloaded groups did not show in three runs, of ten that are wanted. |
| Closes | A proposal to end cannot be taken back. An order whose fuel came as 100 tiny entries did not settle. Behind a relay that held connections open, a third node lost the ledger, perhaps to the scouts. |
| Amendments | Two that are approved before either is announced can share a key. `--despite-pending` skips the second look for a joiner's `rekey`. |
| Keys | With no coin from anyone, spam can delay a revocation. `wallet move` and the libraries revoke nothing. |
| Wallets | A pair split one `whole` batch with mixed dates. A token with no `accounts` can send `rest`. Withdrawals with no known number still go by a header. |
| Moves | A `former` that is listed late. A move from another member's data folder seems to trust its checkpoint. |
| Commands | `trade` and `amend` at a cut-off node. `send` fails if it is run again after a settlement. `deposit` follows a rival without checking its head. With a limited token, `pay --id` fails and advises running again. |
| History | 29 double spends of old inputs got `input_missing` under faults of the store. A node that was restored after a settlement gave 7 receipts that a tester's checker refused. |
| Readers | Records that a follower copies become defaults if they do not decode. A watchtower takes a damaged newest slot for a torn one. |
| The ledger | Repeated disputes and scouts have not met a mass close. A view still reads all of a head's open deposits once a block. |

### Older weak places

| Weak place | Details |
|---|---|
| A wallet once took 3.3 s to leave a leader that was cut off, and we do not know why. It leaves none quickly if the whole group has one DNS name. | [a-slow-leader](a-slow-leader.md) |
| A leader whose thin link delays only some peers does not hand over. | [a-slow-leader](a-slow-leader.md) |
| Ledger snapshots, volume labels, wallets' tables, groups' trailers, S3 listings and `Found::Packed` have no fuzz target. | [Testing](../../docs/testing.md) |
| If 0.7.0 had already dropped a `pending` child's maker, the child waits until it expires. | [watching-makers](../bugs/watching-makers.md) |

## Speed

None of this is done, because testers kept finding wrong answers, and those come first.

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
