# One rule for contests

**The problem.** Release 0.9.0 listed four ways to lose money in a contest window. Three fixes in a row had each caused losses that only the next model tester found, and two of the four were cases that 0.8.0 had won.
Three places decided when to contest: the guard, `exit` and the watchtower. The simulator ran only the first, and its watchtower was not the one that shipped.

A model of those rules, searched against a cheat, found the losses and two causes.

1. **The window's last moment could come again and again.** The run of 13 counted blocks could be the last 13, so a bought block brought the end back. A guard had to pay each time, and any reserve runs out.
2. **Guards judged gains.** A cheat controls those, as it can contest with a certificate in between.

## What was chosen

**The ledger** puts the run before the last 13 blocks. A block that does not count sets the window back to 26 if it has 14 to 25 left, and otherwise leaves it.

**A guard** has four stages, which begin at the close and with 26, 13 and 3 blocks left. In each it picks once, and then offers the highest of its pick that the ledger accepts. This is `decide` in `crates/guard/src/contest.rs`.
It replaces `exit`'s turns for each source, the four kinds of gain, four kinds of memory in the guard, and the watchtower's own rule.

No design with finite fees can promise as much at 13 or 3 as at 26. To outlast floods with rollbacks takes a run, a cheat can begin any run again, and each new beginning would cost a fee.

| Option | Why not |
|---|---|
| Fixed moments in the old window | A decoy takes the last one, a bought block brings 13 back, and the true certificate gets none. |
| The run as the last 13 blocks | The same. |
| The outbid party pays, or a bond | Sources make the guard outbid itself, which burns all 12 fees. |
| A limit on each member's contests, with an extension after each, as in Hydra | Decoys use them up before the true certificate comes. |
| The head pays for contests | A liar burnt a fee in each of 44 blocks, and with bought blocks a fund of 250. |
| Setting every running window to 26 at the upgrade | It would change what the ledger had told its users. Only a window with under 26 blocks left keeps its old run instead. |
| Forgetting the pick when a rollback erases the close | The cheat can replay each contest that was signed, so each erased close would cost one more fee. Keeping it costs at most the first stage, as a close is final long before 26 blocks are left. |

## The search

`crates/guard/src/contest/search.rs` runs `decide` and the ledger's own `Window` through every play of a cheat. With two fees and a window of 44, that is 0.4 million positions for the promise at 26. It finds no loss, and one with a fee less at each of 26, 13 and 3.
It also finds a loss for each of 13 mutants: with no run, with the run last, without each stage, with 25 for 26 or 12 for 13, with more picks than one, with stages that come again or lapse unused, and with a pick that is offered once or replaced by the newest.

It charges a fee for every contest that the guard signs, as if the cheat could replay them all. That overcharges, as most spend the same entry. So it is safe for the promises, but the losses of two mutants, the newest for the pick and stages that come again, may be harder to bring about than it says.

Two guesses were wrong.

- The first version had a guard with no fee left offer nothing, and so found a loss with three fees. But a fee is only gone if its contest has landed, and that contest is then high enough.
- A restart was thought to cost one fee. After a fork that is shorter than what it erased, it cost two, because the window was back in a stage that the guard had forgotten. It is one with other forks, and never more than four.

The search has one guard, and no amendments, leases, erased closes or queue. `crates/guard/tests/guard/contests.rs` and the simulator run whole guards on the whole ledger.

## What it costs

| 400 stale closes, in blocks past the window | 0.9.0, by the model | Now, by the model | Now, [measured](../../docs/operate/mass-exit.md#sizing) |
|---|---|---|---|
| At once | 4 | 4 | 4 |
| At once, with liars | 9 | 7 | 7 |
| The worst two waves | 4 | 16 | 16 |
| The same, with liars | 9 to 17 | 32 | 31 |

The simulator's case of a dear flood with rollbacks makes two waves by itself. It takes 144 blocks, and its limit went from 140 to 152.

A certificate that comes after a pick waits for the next stage, even the member's own. So 0.9.0 won some cases that are now lost: a large gain that came after the pick at 3, or after the pick at 13 with a rollback to follow. It paid for those with the fees that liars could drain.

## What a model tester found

It ran real processes against the cases that the search leaves out. Four lost money or broke a stated rule, and each now has a test.

| Case | Outcome | Fix |
|---|---|---|
| The nodes are cut off from the ledger, and its operator mines the window. The watchtower uses its last stage while the window waits at its last block, and the member saves once more under its lease. | 400 of 800 were paid, for a lone node and for a group | A window waits for leases with 27 blocks left |
| The same, but the window is mined at once after the lease. The watchtower has used its first stage, and never sees another. | 400 of 800 | The last block waits until the run has lasted 3 s |
| A source shows `exit` the end of a rival chain, which the ledger refuses. It outranks the firm's own kit, so nothing is offered. | 0 of 400 | `exit` falls back on the best of its files, as a node does |
| A rollback erases a close that was on the ledger when `exit` began. | It closed below `--least-snapshot`. It also forgot the erased close's certificate, was paid 0 of 400, and exited 0 | It checks the least snapshot at each tip, and keeps each certificate that the ledger shows |

Two other fixes for the first case were weighed. A watchtower could vouch for nothing once it sees a close, but a group does not wait for its watchtower. A follower could tell its leader, but the leader may save while that word is on its way.
The chosen one makes a hurried window longer: with blocks of 20 s and no second `mine`, it ends 26 blocks after the lease, and not one.
The 3 s were at first kept as a lease. A rollback just after the run's beginning then found the window held at 27, so they now hold only the last block.

**A group's fuel** holds, by argument. Its three nodes can pay three contests in each of the first three stages, which with a close is 10 of 12 fees. When a stage begins, all three pick at once, and the queue keeps the highest.
So each promise needs one fee of its stage, and has it. Later picks in the last stage can take the fee for `Settle`, which anyone can pay.

## Two losses that were first left with a note

The same model tester found both. Each is now mended, and has a test on real processes that failed before.

**A decoy took `exit`'s last fee.** The search's two fees at 26 are both for contests. But `exit` asks for two in all, and its close takes one. A source's decoy then took the other in the first stage, and the true certificate had none at 26.
The search already showed that loss with one fee. It was outside the stated property, but `exit` had just told the firm that its fuel was enough.

| Option | Outcome |
|---|---|
| Warn, and ask for six fees in the manual | The first choice. It mends nothing. |
| Refuse to close with sources and under six fees | A firm with two could leave only by dropping its sources. It does not help once another member has closed. |
| Every guard keeps its last fee until 26 | One with the right certificate would wait for most of the window, and lose if it died meanwhile. Nodes and watchtowers hold a reserve, so they would gain little. |
| Only an `exit` with a source or an unread file keeps it | Chosen. The search finds no loss at 26 with one fee. Such an `exit` must stay until then, and says so. |

One fee still pays for one contest. So a decoy at 26 can beat a certificate that comes later, as the promises at 13 and 3 need more fees.

**A refused rival hid other certificates.** `exit` kept only the best of all and the best of its files. A rival in one source hid another source's certificate, and one in a kit hid another kit's: 0 of 400 were paid in both.
It now keeps all that it has verified, and its fallback at each tip is the highest that the ledger accepts. A source adds at most one for each time that it is asked, and only what every member has signed.

That alone would have opened a new loss. Once a rival had ruled the pick out, the guard offered its fallback whenever that rose, as it came from the owner's own disk. Fed by a liar, it paid for 42 contests in a window of 44.
So a pick that is above the ledger's certificate and yet refused is now forgotten, and the guard picks anew by the usual rule. That makes 4 contests, and removes the fallback from `decide`. The argument was that such a pick is not on the chain, and so has cost no fee.

**That argument forgot rollbacks.** We then gave the search's cheat a second chain, and blocks in which its rival overtakes the guard's contest. It contests with a rival, rolls that back, and shows a new certificate. The guard has forgotten its pick, so it pays again, until all 12 fees of its reserve are gone.
A pick that was ruled out was then kept, and only ignored while that lasted.

## Two chains

That rule still [lost under several rollbacks](../bugs/a-pick-of-one-chain-used-up-a-stage.md). A pick of the other chain that was *below* the ledger's certificate looked like one that had landed, and so used up its stage.

| Option | Outcome |
|---|---|
| Also rule out a lower pick that the ledger's certificate does not follow from | Not built. The guard would need the ledger's balance and lists as they would have been after that pick. |
| **A pick is all that the guard has** | Chosen. It needs no notion of chains, and holds for any number of them. |

It costs no more fees. If the ledger accepts B after A, it would have accepted B in place of A. So once the highest of a pick has landed, nothing else of that pick can land on that fork.
The price is that a certificate which comes after a pick waits for the next stage, even if a rival has ruled the pick's best out. No promise counted on more.

| The guard is shown | Rollbacks | Result |
|---|---|---|
| Its own chain | Any | Each promise holds with the same 2, 3 and 4 fees as without rivals. |
| Both chains | None | The same, for its best certificate of the chain that wins. |
| Both | Any | The same again, in 22.8, 9.0 and 8.1 million positions, if a rival overtakes a contest only with a number as high, as in the ledger's queue. That takes five minutes, so `it_does_so_under_any_rollbacks` is not in the suite. |

Two chains need the firm's own member to have signed twice, and its peers can then [take saved payments anyway](../../docs/operate/watchtower.md#without-a-watchtower).

## On real processes, once more

A later model tester let all other members cheat at random. They closed on old snapshots, contested, bought blocks, and rolled back every 13 blocks or more, with their own certificate in the fork.

| Runs | The honest firm | Outcome |
|---|---|---|
| 53 | Was left alone at a random step of an amendment, which changed the window, the fee, a head key or the members. It guarded with its node, a backup, its watchtower, two nodes of a group, or `exit`. | It was paid all that was saved. |
| 55 | Had signed two or three chains. `exit` had the best of each, and a node or a watchtower that of its own. | It was paid by its best of the chain that won, if it knew that chain. |

Six of those runs had no forks. None hurried the ledger, or was short of fees.

## Leads

- A pick in each of the last three blocks would save a certificate that comes after the pick at 3. It would take up to six fees for contests, and put two more from each head into a mass exit. It has not been searched.
