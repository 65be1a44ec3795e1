# What is left

[The stay](the-stay.md#what-is-left) is built, and `wallet move` [is gone](deleting-the-move.md). [Speed](#speed) has gained most in the wallet, and most of its goals are still missed or not shown.

## Correctness first

[The README](../../README.md#known-issues) lists the open bugs. Each model tester of a fix has found new bugs or another route, so expect more.

Every fix and change of speed for 0.11.0 has had a model tester, and about half of what those found was made by the fixes. Nobody has yet tried the fixes of their last finds: a stay's restart with the running settings, the spend of a refunded deposit, a watchtower's pledge, `deposit --recover`, `configure`'s modes, a second opinion from a node that is cut off, and a list's cursor in the libraries.

| Left | Details |
|---|---|
| Tests that go by the clock | The driver's runs fail at a load of 250, `small_copies` tries again, and the pages' tests need a fast head. [The entry](../bugs/tests-that-failed-now-and-then.md) has the causes. |
| Checks that became less strict | The wallets' simulator always accepts `Settled` for a command's undated id. `plain_payments.rs` lost its successful `send`. The heads' simulator drops undecodable messages when it invents extremes, and excuses nodes with `question_us`. |
| Open bugs with no test | The README marks them. Most have a tester's script, which is not in the project. |
| Fixes that are not confirmed at full size | A long round in a group of 16, and the largest round as history. Each passed its script once, for its author. |
| Checks with no second reader | The test of a stay's restart with a mistake in its files, which was replaced, and the one of a watchtower's pledge. |
| Short of their repeats | The tests of a stay's settings had 50 runs under load, but only about 38 with freezes. The driver's tests had two or three runs each after they began to fail on `not checked`, and `small_copies` ran out of time in one, at a load of 180. Several new tests of the driver, the wallet's patience and the pledge were never seen to fail. |
| Leads from the last testers | `rekey --fee-key` does not refuse a guard's key. A joiner that runs through a rival amendment may still pledge. A watchtower's token and CA file are read at each connection, so losing them stalls a head after a stay. An upgrade's check cannot see a busy port. A returning member that pauses strikes its own sources out. A return has not met a full disk or pruned history on real processes. |
| Other leads | `pledge` checks a key's reuse only at the tip. A payment with 128 payers scans 128 tags under the ledger's lock. Pauses in a stall may raise a group's patience to 64 s. A woken leader may refuse an order to stay at once. URLs with commas between them share one member's number, so a liar among them is not passed over. A firm that is lost just at an amendment's turn gets the wrong reason for the refused stay. |

The counts below are from before those fixes. Since then 160,000 new seeds of the wallets have passed. Of 4,700 of the heads, one failed, and [that is fixed](../README.md#fixes-for-0110).

| Simulator | New seeds | Aim | Failed |
|---|---|---|---|
| Wallets, on their last rules | 420,000 from 611000000 | 500,000 | 611101681 and 611401546, which are both fixed. The 330,000 before them found two wrong answers that are fixed. |
| Heads | 27,200 with lone members from 910000, and 8,000 with groups from 1000910000 | 35,000 | None. Only the last 5,000 with groups had the last changes of speed. |
| Stays, since the fix of their checkpoints | 3,000 from 90000, 4,000 from 100000, and 800 from 200000 | 10,000 | None. Only the 4,000 had the last code. `wallet move` was deleted before the stay had its count. |

### The outside scripts of faults

A release build of `3142bc25` behaved in 315 of the 320 that do not move a wallet. The 22 that do have ended with that command. In a run before, at a load of 250, a webhook's script could not set itself up, and another showed [a real delay of upgrades](handing-over-the-state.md#on-the-clearing-day). The other five pass as copies with these changes:

| Script | Change | Why |
|---|---|---|
| `follow_stays_at_cut_off_node`, `python_cannot_verify_the_end_of_a_coin_offer` | The client is told that the member is its own. | The changelog's upgrade step |
| `paid_order_of_removed_account_stops_start`, `damaged_cache_forgets_former_and_pays_twice` | The bit flips in the cache's largest file. | They name the old store's files. |
| `passing_open_error_deletes_state` | Errors begin at each thread's first open, or its second. | `strace` counts by thread, and a load now has several. |

The four outside scripts that load wallets under faults had 10 new seeds each, with a release build of `f69f0aa0`. `webhook_chaos` and `trading_wallets` passed all, `wallet_pair` 9 and `wallet_chaos` 5.
The six that failed were all those whose head ended by agreement. They hold to 0.9.0's rule, that no order fails if it is dated after the settlement. [It now may](../../docs/operate/new-head.md#every-order-needs-a-date) until that is final, as no next head pays it.
Those six seeds pass in copies that wait for the final block, and put the line there.

### Changes since 0.9.0 that need a tester

A model tester has tried each of the first fixes. Nobody has tried what those testers then changed.

| Part | Untried |
|---|---|
| Contests | [108 random runs](contests.md#on-real-processes-once-more) with amendments and several chains lost nothing. Still untried: windows that wait at 27 blocks left and at their end, and `exit`'s last fees. Nothing tells a guard that its ledger is still of 0.9.0. |
| The stay | [A third tester](the-stay.md#a-third-model-tester) has tried what the second changed, but for the refusal for fuel. Nobody else has tried its fix for a full disk. 3,000 nodes have had no clean audit. Its sweeps are short of 10,000 seeds. |
| The wallet | Lying members against its new proofs, on real processes. A store with over 330,000 ids under faults. No simulator has damage that is found while it runs. Lone orders that pass batches from an account that is short of money. One of 40 runs of a pair under faults left 282 orders not final after 90 s, at a load of 300. The three that were looked at ended later. |
| Pacing and admission | The lift of the limit on real processes and at a follower; huge pages on a machine with fragmented memory; a disk that turns slow in an overload; an end or amendment while a member is behind; indexes that 0.9.0 wrote. |
| A quick start | Damage and read errors in a log or checkpoint that is large enough for several threads, on real disks. A long replay of links and offers, or across an amendment. Strict overcommit, where a table that passes 131,072 records now reserves up to 0.8 GB. |
| The voter that stays awake | Crowded cores, groups, wallets beside it, and that an idle head sleeps. |
| Setting up | `configure` with an https ledger, and staging a watchtower that runs from a file. The systemd units still need edits. A group's set-up with an offline deposit takes 15 commands. |
| `ledger pay` | Floods, a ledger of 0.9.0, and `--old-fuel` after an amendment or a rollback. Its rule has a mutant in the ledger's tests, and none in the simulator. Plain amounts can still empty a watchtower's key. |
| Libraries | Proven feeds, and expiry in a busy head. Rust's WebSocket checks no heights. |
| Wallets | Ids with no status, at commands and pairs; a moved journal with an archive, a second owner or [a replaced key's spends](deleting-the-move.md#a-second-reader); the 410 for [an old order](../bugs/an-old-order-was-called-a-mistake.md), which only its finder has tried; `init --after-head` with no room for a record; a lasting pair of 0.9.0 and this release; lags across a take-over. |
| Operators' orders | Slow disks, and `Headwater-Clock` behind a real balancer. |
| The status | A leaving group, overload and limited tokens. In a slow head, `/readyz` now fails after 5 s of a stall, and not 1 s. A new leader shows "Saving" for 2 s there. |
| The checker | It collapsed once more beside other tests, at a load of 160. Its own loop, which runs every proxy, recorded nothing for up to 4.7 s at a time, and all links and the ledger timed out together. So did a run of 12 members on 3 cores, at a load of 600, and its test in CI at 250. A run that is cut short like that can lack a deposit's number, and then reports false totals too. Two runs of [this release's record](the-record-of-0-10.md) collapsed too, and that entry lists what it did not check. The proxies have since left its process. |
| Packing | Damage and read errors in large packed rounds and in packed checkpoints, on real processes. |
| The hand-over | A node that waits for its checkpoint, with a fault meanwhile. Packing under a memory limit, or during a take-back or a close. Watchtowers in a timed switch. Two departures with no restart between them. |
| The last changes of speed | Packed rounds and checkpoints, segments with no zeros, and the wallet's queue had about 30 runs on the release build, with kills, pauses, power cuts on ext4, stays and a staged upgrade. Nothing was lost. None had over 7,000 transfers a second, so the rules for heavy rounds are untried under faults. One outside script counts two documented answers as faults: `head_settled` for an order from just after the settlement, and the rest of a whole batch that fails for another account's lack. |
| Threads | Their cost to the main job, and the mass exit on real processes, which may now need 31,000 of 32,768 process ids. |
| Checks that changed | A model that wrote none of them has read those below. It did not read the wallets' stories that expected `stopped`. |

| Check that changed | The second reader's verdict |
|---|---|
| `all_that_a_checkpoint_frees…` | Was wrong. It took the log's first cut for its last, and the rule for bursts makes a second. A power cut must still keep all that the running log has, and all after the checkpoint. |
| `an_index_that_never_reads_again…` | Stricter: it now shows that the bad file was read. |
| `bulky_chains`, and `a_burst_takes_the_place…` | As strict. The bound is the same, the burst is larger, and the script must still catch its mutant. |
| The simulator's refused close: holds from before the order, and a replacement with no seat | Both were wrong. The first now also excuses a hold that comes between the order and the refusal's poll, which is a little more than it needs. |
| P5's grace after a stuck gateway | Was wrong. The protocol gives 13 s after any lapse, and the check allows it only after a jump of more than a lease. |
| The stay's tests on real processes | They raced blocks of 200 ms, and now hold the blocks until all have signed. What they assert is the same. The driver's and the checker's stays still run against the clock. |
| `next_heads.rs`: an order to an old address | Was wrong: with no date it must get 410. With a date it still expects 400. |
| The store's `any_series` | Was wrong. It took an empty log for the state after a write that never began. The bounds on the best certificate are unchanged. |
| The copies of `wallet_pair` and `wallet_chaos` | They follow the new rule for dates, and still refuse a failure that the next head would pay. |
| The checker's rings of a bell | Was wrong. It takes only the exact id of the next ring, and doctored records show that. |
| The wallets' excuses in `gaps.rs` and `refusals.rs` | Stricter on answers: they excused a `stopped` or a thief's copy, and now only an error. They cover more pasts, and the reader did not show that each is needed. |
| The cache's tests, `flip_bit`, and `stops.rs` | As strict. Lost rows moved to the store's own tests, and damage must now be set aside with no failed start. |
| The late feed | Was weaker, and has been restored. |
| `bench::small_copies` | New, so no weaker. But it runs a late trial again, and so [asks too little](#checks-that-ask-too-little). |

### Fixes of 0.9.0 that no tester has tried

The last changes to `rekey --book` with a limited token and to a webhook's batches. Their finders' scripts pass, but no new tester has read them. Likewise a group's second look-up and its timing of followers, and `claim` after a rollback. Thieves' endings were mostly only read.
Full listeners, thin links, elections on slow disks, a mate's undecodable records, and tokens' turns at old look-ups. A file system that is really full, and power cuts. Peers' and mates' extreme numbers, on real processes.

A thief's links are the weakest part, as rival endings have no total order.

### Checks that ask too little

Many new tests were written with their fixes, and were not run without them. Each bug's file says which.

| Check | What it can hide |
|---|---|
| The wallets' simulator allows no status at a wallet that lacks a sweep or an adoption, or holds an older ending of an account that it does not list. It runs no signatures, manifests or caches, and its random worlds never see a settlement before it is final. | Needless errors, and wrong endings. |
| A million seeds of the wallets, on changing code, found a new kind of bug in about every 100,000. The other worlds have had 5,000 new seeds each, and 500 to 2,000 clean ones after the fixes that those led to. | More rare wrong answers. |
| `bench::small_copies` gives a trial that has not finished two more tries, each with a clean audit. | A fault that only sometimes never ends. |
| The checker allows a lone node no `unknown` after `pending`, though the API does for a resend that a later one replaces. | Nothing, but it buries the cause of a long stall under thousands of violations. |
| The simulator changes no group's members. Two mutants are caught only by scripts. | Amendments with groups, and needless refusals. |
| A successor of `formers.rs` is weaker: a thief's memo needs `--disowned`. | A stranger's memos ending ids. |
| `stored_files.rs` has no volumes, groups or staged programs. | Errors that become defaults. |
| `pay_through` allows `unknown` after 2.5 s in every test that uses it. | A group that stays leaderless for long. |
| No test covers freeing a full disk, or 0.8.0's programs on a ledger with revocations. | Those being undone. |

### Leads

| Part | Lead |
|---|---|
| Load | One run of the main job had a p99 of 540 ms, and refused transfers. One run of the checker [collapsed](../bugs/the-checker-hung-after-a-failure.md) on an overloaded machine, perhaps as [scouts fed a slow gateway](../bugs/tries-fed-a-gateways-overload.md). |
| Keys | With no coin from anyone, spam can delay a revocation. The libraries revoke nothing. |
| Wallets | At a wallet that 0.9.0 has moved, a `GET` with a falsely old date may fix `head_settled` on a true payment. No test orders two changes of a token that overlap. |
| Groups | A restarted node knows of no peer's proposal until the next round. |
| Disks and threads | Read errors leave a `lease.kept-N` file in each block. A group that drops `keep_days` once split its history between two folders of its store. A restored leaver fills nothing in. |
| The ledger | A mass close of 100 heads went as in 0.8.0, but before probes were repeated. A view still reads all of a head's open deposits once a block. |

### Older weak places

| Weak place | Details |
|---|---|
| A wallet once took 3.3 s to leave a leader that was cut off, and we do not know why. | [a-slow-leader](a-slow-leader.md) |
| Ledger snapshots, volume labels, wallets' tables, groups' trailers and S3 listings have no fuzz target. | [Testing](../../docs/internals/testing.md) |
| If 0.7.0 had already dropped a `pending` child's maker, the child waits until it expires. | [watching-makers](../bugs/watching-makers.md) |

## Speed

[Where the time goes](../where-the-time-goes.md) has the main job's tables, and [the release's timings](timings-of-0-10.md) every run of the goals. No machine with AVX-512 was quiet.

| Work | Where it stands | Next | Details |
|---|---|---|---|
| The main job's wait | **Missed.** [Performance](../../docs/performance.md) has the figures. Spells of slow syncs are the disk's, and begin at about the rate at which a young head writes new blocks. With no spell, a step's signatures and a third sync stand in the way. | A log of only a few segments. A quiet machine with AVX-512. | [the-long-runs-tail](the-long-runs-tail.md), [a-cheaper-step](a-cheaper-step.md) |
| The peak | **Both goals are missed.** Three members are limited by signatures without AVX-512, and by the executing thread where checks are cheap. Sixteen machines save at most 0.62 to 0.72 of a bare program's peak. Overlapping heavy rounds evens an overload, and shows no clear gain in the wait. [Performance](../../docs/performance.md) has the release's runs on one machine. | Executing on several threads. A trace of that thread with AVX-512. On sixteen machines, a trace of the busiest member's host. | [a-cheaper-peak](a-cheaper-peak.md#what-the-executing-thread-waits-for), [rounds-of-even-length](rounds-of-even-length.md), [sixteen-machines](sixteen-machines.md), [a-slow-member](a-slow-member.md), [overload](overload.md) |
| Clients | The libraries and the service still take turns, though less often. A command rewrites its list of ids, at 32 bytes for each that it has paid. | Read one reply while the next request is under way. | [long-files-of-orders](long-files-of-orders.md) |
| Restarts and returns | On sixteen machines, a kill at the peak **misses its goal** by a fifth. With 10 million entries, a kill and an empty disk each met theirs in one run of two. | The rounds that were open, and the first seconds afterwards. A younger certified checkpoint. | [a-restart-at-the-peak](a-restart-at-the-peak.md), [a-quick-return](a-quick-return.md), [sixteen-machines](sixteen-machines.md#the-stops) |
| Upgrades and amendments | An upgrade waits 0.4 to 0.9 s, in single runs. **On the clearing day an order waited up to 3.3 s for it.** A turn takes 0.05 s there. One departure in thirteen stood for 4.5 s as the machine was swamped, with no logs kept. | Repeat departures with `--logs`. Have all nodes pack at one time, [without waiting for a peer that calls nobody](handing-over-the-state.md#on-the-clearing-day). | [handing-over-the-state](handing-over-the-state.md), [amendments](amendments.md#on-the-clearing-day) |
| Lone orders | Within 5 ms of a bare transfer at 1,000 a second. At 5,000 that is **missed** in three runs of five, and the search for thefts has not been timed alone. The CPU is over half of 0.9.0's, and the aim was a third. | Orders on a stream, and fewer threads to wake. | [lone-orders](lone-orders.md) |
| A late feed | It caught up in 5.3 to 9.9 s in three runs, which meets its goal. | Repeat it on the last commit. | [lone-orders](lone-orders.md#feeds) |
| A wallet under load | From a million sub-accounts, 80,000 a second with AVX-512 in one short run, and 46,000 to 49,000 without. A book of 50 million ids keeps the rate of a million. | The engine's one thread. Find why a start takes 0.1 s in one run and 1.3 in another. | [a-wallet-under-a-heavy-load](a-wallet-under-a-heavy-load.md) |
| The clearing day | **Both limits are missed.** Its first 140 s had a p99 of 1.4 s on one disk, from the upgrade, and 160 to 700 ms away from that. That is one run without AVX-512. Calm seconds may be 10 ms slower than before the packing. | Find out whether they are. Fewer bytes in history's index. A driver that puts wallets on several hosts. 0.9.0 beside it. | [packing-wallets-traffic](packing-wallets-traffic.md), [the-clearing-day](the-clearing-day.md) |
| Groups | Their wait and their peak miss. On sixteen machines they [saved less than 0.10.0 did on others](sixteen-machines.md#groups). | Both releases in turn, with a machine for each node. | [a-groups-step](a-groups-step.md), [relaying-entries](relaying-entries.md) |
| Age | Statements of quiet addresses, and a wiped member on a thin link. | | [statements](statements.md), [a-wiped-member-on-a-thin-link](a-wiped-member-on-a-thin-link.md) |

### Timings from before 0.9.0

Two builds ran in turn on a quiet Zen 3, with eight members of four threads each at 20,000/s, for 6 s. The work between them gained nothing here, and groups may have become slower.

| p99, in ms | `325add29` | `124d40e5` |
|---|---|---|
| Lone members | 12.8, 13.4, 14.3 | 15.0, 12.7, 12.2 |
| Groups | 23.6, 29.9, 31.8 | 33.5, 42.8, 25.8 |

With AVX-512, on a Zen 5 whose host withheld one or two cores, three members saved 479,000 and 519,000 a second. One run of 0.7.0 between them saved 445,000. That is too few runs for a ratio, but it is far from twice.

Both times we also meant to time the main job, and got no comparison. `scripts/speed-table` builds before it runs, which seems to have used up our time limit. Call `scripts/trial.py` with a built program instead.
