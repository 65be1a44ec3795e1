# What is left

Every planned feature is now built. Most goals for speed are missed.

## Correctness first

[The README](../../README.md#known-issues) lists the open bugs. Each model tester of a fix for 0.9.0 found new bugs or another route, so expect more.

### Fixes that no tester has tried

Groups' time-outs and orders, clients' fail-over, the pages, history's chores, read errors, payment files, settlements and statements on a member's word, ids across a move, `whole` batches and turns,
and each fix of a tester's find in an earlier fix. The book's rules for false listings and thieves' notes met only the scripts that first showed them.

### Checks that ask too little

Most new tests were written with their fixes, and were not run without them.

| Check | What it can hide |
|---|---|
| The simulator, the checker and the bench order each close with `least_snapshot` 0. | A plain close that is wrongly refused. |
| `endpoints` and `towers_word` no longer assert "certified, but not held". | A hold with no lease. |
| The wallets' simulator accepts no balance for over 130 entries, and `saved` for a thief's copy at a journal that has had a gap. It still imitates the verifier. | Wrong balances and endings. |
| That simulator trusts the engine's date for orders after a settlement, allows `Settled` for any undated cancellation, and lets any earlier batch excuse `insufficient_funds`. | Orders that stay pending, or fail wrongly. |
| The test of `rekey --book` moves no paid account to another wallet's book. | An id paid twice. |
| Three tests of a wallet with no ledger now use an `own` member. | Another firm's lies in an outage. |
| No test covers freeing a full disk, telling a linked node of a switch, a wallet behind a balancer, a new account's tokens, or a real 0.8.0 folder from the middle of an amendment or a close. | Those fixes being undone. |
| Checks that 0.8.0 loosened are not all restored: `--former` and `--since` on processes, late addresses in feeds, the simulator's excuse for pending links, `rivals.rs`, and `failed-seeds.txt`. | Ids paid twice, skipped income, and stalls. |

### Leads

| Part | Lead |
|---|---|
| Closes | A node or watchtower believes a later edition in a kit in its own folder. A forged high number on an empty disk makes `least_to_publish` huge. A proposal to end cannot be taken back. |
| Amendments | Two that are approved before either is announced can share a key. A watchtower never learns a proposed fee. `HeadwaterHalted` pages for a firm that has left. |
| Clients | On a busy machine, one delivery of a shared Python client still took over 5 s to leave a cut-off node. |
| Tokens | With several URLs, a slow copy of `issue_token` or `revoke_token` can follow a later call. |
| Wallets | A thief with both keys may lengthen a former address's feed. A liar that shows a gone offer keeps its order waiting. `own_urls` is filled only at the start. Journals of 0.6.0 list strangers as former addresses. |
| Commands | `withdraw` with no id takes `final` on the member's word, as `statement` does the horizon. An old `rekey` file can pass at a liar. |
| Moves | A head that got only empty balances counts as void. A stranger who pays the carrier may confuse arrears. `init --after` can miss a replaced key if it has no archive. |
| Readers | The wallet's journal uses `Path::exists`, and `Volume::read` drops errors. Records that a follower copies become defaults if they do not decode. |
| The ledger | A view walks all of a head's open deposits, and a look-up by tag the queue, under the lock. |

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
