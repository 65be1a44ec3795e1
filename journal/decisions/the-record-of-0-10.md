# The record of 0.10.0

**The problem.** The stay was new, and the [checker](../../checker/README.md)'s random runs had none. Nor had it recorded 16 members at the busy head's 20,000 transfers a second.
So a model that wrote none of the product listed the promises from the brief and the docs, taught the checker both, and ran it before and after the last fixes.
Of the source it read only the marks of tests that are expected to fail, and the names of two fields, as the docs do not give the JSON of the ledger's `lives`.

It found one family of wrong answers, which is fixed. On the last build no check failed.

## The runs

| Run | Options of `python -m checker run` |
|---|---|
| A, a busy head | `--members 16 --crowd-per-s 20000 --dust-entries 2000000 --block-ms 1000 --history-mib 256 --seconds 50 --ending stale_close --faults pause kill partition ledger_cut slow_disk old_disk empty_disk kill_all` |
| B1, groups and a wallet with its standby | `--members 3 --groups 3 --wallets partners --lose-journals --crowd-per-s 1000 --seconds 0 --ending two_nodes` |
| B2, groups, rival wallets, trades and amendments | `--members 4 --groups 2 --tower --wallets rivals --lose-journals --market --amend --seconds 0` |
| C, an upgrade and then a stay | `--upgrade-from OLD --history-mib 2048 --members 4 --groups 2 --tower --wallets partners --lose-journals --stay --crowd-per-s 1000 --seconds 0` |

In C the real 0.9.0 stages the new program and goes over to it under load. The new program is then installed, one group vanishes, and the rest stay. Every other fault strikes the new life.

These are all release builds, on one busy machine of 32 cores, with the data in memory. So no sync was real, and a kill stood in for a power cut. The last two commits change only when a staged upgrade from 0.10.0 begins.
Orders include trades, and faults are those of members. Each run also had rollbacks, floods and kills of the ledger, and faults of wallets.

| Build | Run | Seed | Transfers saved | Orders | Faults | Wallets' faults | Rollbacks | Result |
|---|---|---|---|---|---|---|---|---|
| **`3142bc25`, the last** | A | 8200 | 2,020,437 | 796 | 9 | 14 | 13 | Passed |
| | B1 | 8201 | 632,482 | 2,938 | 44 | 137 | 58 | Passed |
| | B2 | 8202 | 76,417 | 7,052 | 52 | 478 | 60 | Passed |
| | C | 8203 | 598,623 | 3,294 | 52 | 148 | 50 | Passed |
| `47bad315` | A, for 70 s | 8110 | 1,509,853 | 607 | 13 | 8 | 8 | Passed |
| | B1 | 8101 | 418,773 | 2,275 | 41 | 94 | 41 | Passed |
| | B2 | 8102 | 67,054 | 5,980 | 52 | 397 | 67 | Passed |
| | C | 8103, 8104 | 994,199 | 6,567 | 100 | 230 | 90 | Passed |
| `f69f0aa0` | A, with each fault once | 8100 | 874,262 | 688 | 10 | 6 | 4 | Passed |
| | B1 | 8101 | 480,324 | 1,769 | 32 | 113 | 57 | **[Failed](#two-runs-failed-on-a-starved-machine)** |
| | B2 | 8102 | 31,426 | 2,790 | 29 | 271 | 45 | **Failed** |
| | C | 8103, 8104 | 1,709,215 | 6,349 | 107 | 365 | 157 | Passed |

A offers 20,000 a second, and its clients hold back while 32,000 transfers are open. On the last build it saved about 14,000 a second over its 135 s of load, with the stalls, and 16,000 to 21,000 in the 25 s before the first long one. The earlier two runs of A were nearer 20,000 between faults, on a quieter machine.

## The promises, and which run checked each

The checker's README names the check for each.

| Promise | Runs |
|---|---|
| P1: `saved` is signed by all, each member can enforce it, and no rollback, stale close or lost disk undoes it | All |
| P2: payouts are exact, and nothing is spent twice | All; B2 in four assets; C in each life |
| P3: snapshots rise, barrier reads are fresh and true, and feeds have each movement once | All |
| P4: nothing is dropped, `pending` comes true, `rejected` is proven, and `refused` has no effect | All |
| P5: one member is paid alone, within the window and its bound | All, for one head |
| P6: a deposit is credited or refunded, never both or neither | All |
| A head recovers from a pause, a kill or an old, empty or damaged disk, with no repair by hand | All; damage in B and C |
| A member with no ledger stops saving within its lease | B and C. A's cuts were shorter than its lease |
| History is whole at every node; receipts, statements and archives are true | All |
| A group saves without any one node, retires one, and exits on two | B and C; the exit in B1 |
| A watchtower has all that was told, outlasts its disk, and contests alone | B2 and C; alone only in seed 8103 |
| W1 to W3, and W6: an id is paid once, its ending is true and stays, and it ends with no caller | All; with two wallets and lost journals in B and C |
| W5 for a flipped bit, and that ids and money outlast a change of key (W7) | B and C |
| A swap's legs are saved together, and offers and bulk withdrawals keep their terms | B2 |
| An amendment needs every member, and the head saves through it | B2 |
| What 0.9.0 stored opens whole, also with a window running; a staged switch loses nothing | C; from this release to a next one in B and C |
| A stay takes a whole window, pays the others exactly, and keeps the stayers' money, history and wallets | C |

**Not checked here:**

- Lying members, stolen keys, and contests against bought blocks. The liar was not run.
- 400 heads that close at once, and every figure of time.
- A stay that fails or meets a flood, or one with amendments, assets or offers. The wallet of an outside owner or of a member that is left out. That an order is refused while 0.9.0 is installed, and the fall-back on it.
- W4, W8, torn writes, `keep_days`, object stores, webhooks, sub-accounts' tokens, and new heads.
- TLS, tokens and limits, the libraries, alerts, the pages, and most commands. The checker's README has [the rest](../../checker/README.md#not-checked).

## What it found

**[A node that was left out called old news current.](../bugs/a-left-out-node-called-old-news-current.md)** The first run with a stay showed it, and so did the first two of C. No money was lost.

**The docs** promised more than the product in two places, which are mended: `/readyz` in a slow head, and `pending` at a member that is left out. Beside the changes that the contests and the stay were meant to bring, these are weaker than in 0.9.0:

- A member that is left out can say `unknown` after `pending`, and a stayer that closes after it has signed waits up to 37 blocks longer.
- A journal that cannot tell which of two endings came first gives an error. It used to give a wrong status.
- Consents that are signed ahead, if stolen with the head key, leave a firm's money to the stayers and not to all members.
- Releases before 0.9.0 cannot be upgraded straight to this one under traffic.

### Two runs failed on a starved machine

B1 and B2 on `f69f0aa0` ran beside the whole test suite, at a load of 150 to 200. In each, the head was not healthy within 90 s of a fault.
The checker's own loop carries every link, and leases last 1.25 s. In B2's last 40 s it recorded nothing for 1.1 to 2.5 s at a time, in every 5 s, and nodes said that the ledger was not answering. B1's loop stood for up to 2.9 s.
Both heads saved again as the loop came back. Both records end about 17 snapshots early, so nine `rejected` answers at their end could not be judged either.

We take that for the machine's fault, but have not shown that the nodes' retries add nothing to it. Both seeds passed on the next build at a lower load, which proves little, as a seed does not fix the timing.
The cure is to move the proxies out of the checker's process.

## How a stay is checked

A stay may rightly fail if a stayer is away at the window's end, and the run would end there.

| Way | Verdict |
|---|---|
| Let the clock run, and accept either outcome | Not built. A stay that fails for no reason would pass. |
| Make the window's blocks by hand, and wait for every signature with 13 and with 0 left | Chosen. The stay must then succeed at any load, and it did at 580. It still meets a rollback and two faults, and the lost member may return. |

The replay drops all that no stayer owns, so the checks of totals and payouts cover a stay as they are. Three checks are new, with 28 doctored records for them and for these allowances, which the docs give:
a member that is left out may show its own last balance, and may say `unknown` of what came later. Two more allowances have no doctored record: that member's kit may have a certificate that the stay has undone, and a receipt may rest on a stay as on a settlement.

## What was wrong in the checker

| Fault | Effect |
|---|---|
| `deposit` had changed its words for "nothing was deposited". | The race of like deposits never ended, so a run had two races and not a hundred. No check said so. |
| The crowd resent its whole backlog every 4 s, and leases were shorter than the loop's pauses. | The first try at 20,000 a second saved 44,000 transfers and stalled. It now waits for its answers, and blocks can be longer. |
| An audit resent 150 transfers in one frame. | With 2 million entries that passed 1 MiB, and a run was stuck. |
| A rollback could erase the other head's stale close. | That head never settled. |

The resends in that first try also got `unknown` after `pending`, as the API allows when thousands wait. The check still forbids that, so no run here covers such a storm.
