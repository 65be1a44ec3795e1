# What beats, trades and amendments left

Eight streams of work landed side by side. This lists what they left, with the file that has each one's figures, and what went wrong between them.

## Checks that are weaker than in 0.7.0

These come first, because they could hide a wrong answer. A model reader who wrote none of them compared them with 0.7.0's, and judged the [allowances in the wallets' simulator](checks-that-a-rewrite-lost.md).
That no id is paid twice is still demanded with no exception. The allowances and the wallets' stories below [have since been mended](../bugs/allowances-that-hid-faults.md).

| Allowance | Why it is too wide |
|---|---|
| A sweep is in history that is gone (`may_read_forged`, `doubted_until_ms`) | It is global and never shrinks. So even a wallet that has its history may change an ending, or call an id saved by a thief. W2 forbids both. |
| `is_loose` | It excuses any payment after `stopped`, and not just the one that was signed before. |
| `is_stopped_by_command` | It excuses every wallet for good, and not one journal until it has caught up. |
| A thief links an id first in the next head | A final status changes, and W2 lists no such exception. |
| An adoption is gone | It goes by `feigns_gaps`, and not by what was really lost. |

| Stories | No longer told |
|---|---|
| The wallets' `mod.rs` | A fresh wallet cancels while an informed one gets the order. |
| `crowds.rs` | Strangers sweep while a wallet runs. A stranger's gap at a standby, or at an idle former address. |
| `reuses.rs` | A thief sweeps under a running wallet. Disowning a sweep back frees its id. |

`stops.rs` and the parts of `tests.rs` that were read are as strict as before.

## What is left, in order

| Work | What is missing | Details |
|---|---|---|
| The main job's wait | p99 is 2.8 times the prototype's, mostly from slower syncs. A lone transfer is slower than in 0.7.0, and so was a saturated head's median. | [a-shell-for-beats](a-shell-for-beats.md), [beats](beats.md) |
| Groups | On one machine their p99 is about three times that of lone members, and their peak 69%. | [a-groups-step](a-groups-step.md), [relaying-entries](relaying-entries.md), [a-slow-leader](a-slow-leader.md) |
| The peak | Rate, bytes, memory and the restart all miss. No run was made on many machines. | [twice-the-peak](twice-the-peak.md), [a-leaner-executor](a-leaner-executor.md) |
| The wallet | Its wait, its rate from many sub-accounts, and rebuilding a journal miss their aims. | [a-faster-wallet](a-faster-wallet.md) |
| Amendments | A join among 8 members waited up to 4 s on a busy machine, and once refused a transfer. Staged upgrades and the successor are not begun. | [amendments](amendments.md) |
| Age | Kept balances, filling in from peers, an audited hour, and the cost to the main job. | [the-ledgers-start](the-ledgers-start.md), [feed-readers](feed-readers.md), [volumes](volumes.md) |

Nobody has timed the whole of `busy-head.toml`, 55,000/s with AVX-512, 90% of the peak, or a whole head with 20 million entries.
A wiped member cannot take the present state from its peers, as had been planned, because no header covers entries.

## A trial from the docs

A model tester who had built none of it traded, reserved, amended a head four times, and closed with offers open. Some 5,000 orders and 12 kills lost nothing, and every statement agreed with the ledger.
It found three bugs, each where a new feature met an old one. Each now has a process test that failed first.

| Bug | Cause |
|---|---|
| A maker with an open offer got no `payout.csv`. | An offer counts in its maker's total and in no balance, so the file's sum never matched. |
| `exit` with a replaced head key waited for ever. | It checked the key against the kit's manifest, and the ledger against its own. |
| A wallet's statement lost an order's id at the start of a page. | A line depends on all of its transfer's movements, and the page began among them. |

Two wrong answers that it found [are mended](../bugs/offers-after-the-settlement.md). These were awkward, and are not:

- A leaver's node fills its peers' logs with warnings that the manifests differ, and a joiner says that it has lost data.
- A statement that fails against an old manifest does not suggest `amend fetch`.

## What went wrong between the streams

Each stream ran only its own tests, because builds filled all 32 cores. The first whole run after beats took 30 minutes and had 14 failures.
One was a real regression: after a recovery, 64 empty rounds each waited for a sync of their own. Most were tests whose stand-ins had not followed another stream's change.

Two seeds failed because the simulator's check was wrong. One called a pending transfer lost while it was in an open round. The other did not know that a liar had put a refused transfer into its own lane three seconds earlier.
A process test assumed that a process has stopped once `SIGSTOP` is sent, which a busy machine disproves.

[The fault record](the-first-record-under-beats.md#changed-tests) has a second reader's verdict on most changed tests. Three that had become weaker were then mended.

- `a_file_that_never_reads_again_…` makes its old demand again. Its fault had stuck to the file's name, so no copy could ever open.
- The simulator removes eight of the nine rules of offers again, and catches each within a second. Only `one-price-for-two-offers` had made that test slow. A format test has that one.
- The stories of a late sweep had lost the sweep in several transfers. Putting that back showed that the new feed stopped at the first transfer, which is fixed.

One gap remains: those stories no longer sample the feed while a wallet catches up.

`a_node_settles_once_the_store…` once timed out on a saturated machine, because [its premise did not always hold](volumes.md#under-faults).
