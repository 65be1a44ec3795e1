# What is left

[The stay](the-stay.md#what-is-left) is built for the ledger and lone nodes, and no operator can order one yet. No change for speed has been made since 0.9.0, but [the loop for timing one](a-short-loop.md) is ready.

## Correctness first

[The README](../../README.md#known-issues) lists the open bugs. Each model tester of a fix has found new bugs or another route, so expect more.

### Changes since 0.9.0 that need a tester

A model tester has tried each of the first fixes. Nobody has tried what those testers then changed.

| Part | Untried |
|---|---|
| Contests | Windows that wait at 27 blocks left and at their end; `exit`'s fall-backs and its last fees; any of it with an amendment. A pick that a rival chain rules out is made anew: the search has no rivals, so that rule has no mutant. Nothing tells a guard that its ledger is still of 0.9.0. |
| The stay | All of it. Its simulator has no store, assets, lists, offers, floods or leavers, and has had under 900 seeds. |
| Setting up | `configure` with an https ledger, and staging a watchtower that runs from a file. The systemd units still need edits. A group's set-up with an offline deposit takes 15 commands. |
| `ledger pay` | Floods, a ledger of 0.9.0, and `--old-fuel` after an amendment or a rollback. Its rule has a mutant in the ledger's tests, and none in the simulator. Plain amounts can still empty a watchtower's key. |
| Libraries | Proven feeds, and expiry in a busy head. Rust's WebSocket checks no heights. |
| Wallets | `init --after` with no room for a record, or two owners who lack keys; a lasting pair of 0.9.0 and this release; lags across a take-over. |
| Operators' orders | Slow disks, and `Headwater-Clock` behind a real balancer. |
| The status | A leaving group, overload and limited tokens. In a slow head, `/readyz` now fails after 5 s of a stall, and not 1 s. A new leader shows "Saving" for 2 s there. |
| The checker | It collapsed once more beside other tests, at a load of 160. Its own loop, which runs every proxy, recorded nothing for up to 4.7 s at a time, and all links and the ledger timed out together. |
| Threads | Their cost to the main job, and the mass exit on real processes, which may now need 31,000 of 32,768 process ids. |
| Checks that changed, with no second reader | The simulator lets a replacement with no seat refuse a close. `bench::small_copies` gives a late run more time. |

### Fixes of 0.9.0 that no tester has tried

The last changes to a move's adoption, to `rekey --book` with a limited token and to a webhook's batches. Their finders' scripts pass, but no new tester has read them. Likewise a group's second look-up and its timing of followers, and `claim` after a rollback. Thieves' endings were mostly only read.
Full listeners, thin links, elections on slow disks, a mate's undecodable records, and tokens' turns at old look-ups. A file system that is really full, and power cuts. Peers' and mates' extreme numbers, on real processes.

`wallet move` is the weakest part. Each of its testers has found new losses, and [its rules](what-a-move-may-believe.md) run in no simulator. Next come a thief's links, as rival endings have no total order.

### Checks that ask too little

Many new tests were written with their fixes, and were not run without them. Each bug's file says which.

| Check | What it can hide |
|---|---|
| The wallets' simulator allows `stopped` at a wallet that lacks a sweep or an adoption, or holds an older payment of an account that it does not list. It runs no signatures, manifests or caches. | Wrong endings. |
| A million seeds of the wallets, on changing code, found a new kind of bug in about every 100,000. The other worlds have had 5,000 new seeds each, and 500 to 2,000 clean ones after the fixes that those led to. | More rare wrong answers. |
| The simulator changes no group's members. Two mutants are caught only by scripts. | Amendments with groups, and needless refusals. |
| A successor of `formers.rs` is weaker: a thief's memo needs `--disowned`. | A stranger's memos ending ids. |
| `stored_files.rs` has no volumes, groups or staged programs. | Errors that become defaults. |
| `pay_through` allows `unknown` after 2.5 s in every test that uses it. | A group that stays leaderless for long. |
| No test covers freeing a full disk, or 0.8.0's programs on a ledger with revocations. | Those being undone. |

### Leads

| Part | Lead |
|---|---|
| Load | One run of the main job had a p99 of 540 ms, and refused transfers. One run of the checker [collapsed](../bugs/the-checker-hung-after-a-failure.md) on an overloaded machine, perhaps as [scouts fed a slow gateway](../bugs/tries-fed-a-gateways-overload.md). |
| Keys | With no coin from anyone, spam can delay a revocation. The libraries revoke nothing. After `rekey --book --leave-ids`, the new wallet pays an old id again. |
| Moves | A head that `init --after` went into is noted only in the journals that it was given. A rerun that fails midway may leave a feed held. The `Rekey` that binds an account may void a spare change of key. |
| Wallets | A `GET` with a wrongly old date may fix `head_settled` on a true payment. While its member refuses for an amendment, a wallet may serve a reader that no move hears of. No test orders two changes of a token that overlap. |
| Groups | A restarted node knows of no peer's proposal until the next round. |
| Disks and threads | Read errors leave a `lease.kept-N` file in each block. A group that drops `keep_days` once split its history between two folders of its store. A restored leaver fills nothing in. |
| The ledger | A mass close of 100 heads went as in 0.8.0, but before probes were repeated. A view still reads all of a head's open deposits once a block. |

### Older weak places

| Weak place | Details |
|---|---|
| A wallet once took 3.3 s to leave a leader that was cut off, and we do not know why. | [a-slow-leader](a-slow-leader.md) |
| Ledger snapshots, volume labels, wallets' tables, groups' trailers and S3 listings have no fuzz target. | [Testing](../../docs/testing.md) |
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
