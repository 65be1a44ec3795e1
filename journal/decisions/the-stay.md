# The stay: a head outlives a member

## The problem

When one firm is gone for good, the head settles, and every other firm must move to a new one. A model tester who tried that as a payments firm would needed 25 steps and the cold key.
Every waiting order failed, customers' tokens and cursors died, and 1,000 card holds vanished. `wallet move` is also where testers kept finding losses, as no simulator runs it.

So a head closes and is contested as before, but its settlement can be a *stay*, signed by a majority, the *stayers*. It pays everyone else, and the head goes on under the same id.
Each stretch between settlements is a *life*. H is the header that wins the contest, M the new life's manifest, and G its first signed header. A stay that fails is a plain settlement.

[The manual](../../docs/operate/stay.md) has the operator's steps. Every commit of it has a subject that begins with `Stay:`.

## The rules

The ledger:

1. A stay comes after the window, unless H is `last`. It goes before a plain `Settle`.
2. Every stayer's head key signs G, which the contract derives too.
3. Every stayer's funds key signs the list and H's manifest.
4. Stayers are over half of H's members. All may stay.
5. M is H's manifest less the others, and names H.
6. No stay comes between an `Amend` and its turn.
7. The stay pays the other members and the refunds, and sets the outside owners' sum aside. G counts all this as withdrawn.
8. G counts refunded deposits as deposited, and no later round has their events. G keeps H's unpaid list, which still drains.
9. Deposits, closes, pages and payouts name their life.
10. The new life opens when the stay is final. Release 0.9.0 sees the head closed for ever.

Rounds:

11. G is number H + 65. Nodes derive the empty rounds between. G needs no mark, and is saved once the stay is final.
12. Once M is known, the old life's certificates above H count as none.
13. Round H + 1 drops all entries and offers of those who were paid out, and lists no debits. Accounts' records stay.
14. Readers date the derived rounds by the stay's block.
15. A paid-out member's funds key is dead in the head for good. Outputs to it, links of its books and its `Rekey`s are rejected, and no deposit to it is approved. Withdrawals can still pay it.

A member:

16. It signs G only in the window's last 26 blocks, when the close is final.
17. It has heard its watchtower and every stayer, has H's state, and H is no lower than its own certificate.
18. The order needs fuel for this exit, all pages and a whole reserve.
19. It signs again whenever H changes, and sends that to the stayers. Every stayer's guard offers the stay, and contests as usual meanwhile.
20. Closes, alarms, stall counts, approvals and a guard's memory of its contests belong to one life. Only an operator's `close` carries over, if the node may have signed, and unless the member has since gone on.
21. Before it shows anything above H, it durably sets aside all that came of undone rounds.
22. It keeps a checkpoint of H, also in its object store, until all pages are final.
23. A group's leader signs once the order is committed, and derives the rounds. Each node takes the new life from the ledger.

Readers:

24. A reader never takes M from signatures. It takes M from a final block if its own owner stayed, and otherwise only from its operator's file.
25. M replaces an announced manifest that a rollback erased.

## Decisions on the ledger

### A record for each life

| Option | Cost |
|---|---|
| One record for a head, and a new field `life` in three operations and in views | New encodings for operations that 0.9.0 signs. Every follower of the ledger would be shown the new life at once, and so would be wrong until it was taught rule 24. |
| **A record for each life, under the hash of its first manifest** | A later life's id stands in fields that are called `head`. |

The first life's id is the head's. So no first-life encoding changed, the ledger's cache keeps its layout, and no new `Rules` was needed, as no old journal has a stay.
Whatever asks for the head's id gets the first life, closed for ever. That is 0.9.0, and it let the parts of this release be taught about stays one at a time.

Three rules then needed no code of their own. The old life's balance is the sum that is set aside for its pages. Its deposits are for a head that has closed. And its events are not the new life's.

Withdrawals are the exception. Their numbers run on through all lives, and wallets derive their entries' ids from the head's id. So waiting lists move to the newest life, and a `Payout` finds them there whichever life it names.

### Where the first design was wrong

- **G does not take the close's ledger height.** That was to keep the refunded deposits' events from later rounds. Each life has its own events, so it is needless, and G has one input less.
- **M has the refunds' count and value.** G first depended on the ledger's record too. A node with an empty disk, an archive's reader and `claim` would each have needed the ledger to replay round H + 1. Now H and M are enough.
- **A later manifest of the life names the life itself.** Otherwise the life of a manifest without its earlier ones, as the ledger and `Manifest::at` give it, would silently have been the first.
- **A stay does not simply outrank a `Settle` in the queue.** With one place for both, a stay at the least fee holds that place under a flood, and keeps out a `Settle` that outbids the flood. That delays one who did not consent, at no cost.
  Letting the higher fee win would let whoever is left out end the head for one more coin. So a stay has a place of its own, and the block chooses: the stay if it buys room or ties, and otherwise the `Settle`.
  A left-out member can still defeat a stay by buying the whole block above the stayers' bid.
- **A `Settle` with a later header that is `last` goes before a stay.** It beats any plain `Settle` today, so a stay must not take that from its holder.
- **A `Payout` does not wait for the new life to open.** "No operation until the stay is final" would have delayed a left-out firm's list by ten blocks.
- **Blocks hide a stay from 0.9.0.** Its JSON parser fails on an unknown operation. One stay would have stopped its programs, in every head, from reading that page of blocks. Showing it as a `Settle` would have told `wallet move` that the head had ended.

Deriving G hashes 65 headers. The contract is run under the ledger's lock, before any signature is checked, and again in every block. So it compares only M's hash, which pins H, the list and the refunds.
G is derived once, after the signatures, outside the lock.

### How it is tested

`crates/ledger/tests/rules/stays.rs` has a test for each rule, and 23 mutants that each fail one. `lying_stayers.rs` draws histories in which all members but one lie, with that one's stolen head key, under floods, rollbacks and restarts.
After each step the honest firm has exactly what H gives it, and each of its claims must land in the next block. 1,500 histories of 250 steps passed (`STAY_SEEDS=1500`), and they notice seven of the mutants by themselves.

## Decisions in the member

### A process has one life

| Option | Cost |
|---|---|
| The running member turns, as at an amendment | Readers, the history writer, uploads and every cache go by round numbers, and all would have to let go of the undone rounds at one moment. Every flag of a close would need a way back. |
| **It logs the new life and stops. The next start takes the undone rounds out, before anything reads** | A restart, after a window in which the head has stood still anyway. The node does that by itself, as in an upgrade. |

Rule 21 is then one function, `store::next_life::begin`, and rule 20 mostly follows from making a new member. The store knows that it has begun a life by its best certificate's edition, so a backup, or a crash at any step, needs no case of its own.
The index's files are cut by copying, as nothing could make their kept balances again.

### Where the first design was wrong, or silent

- **G is saved by holds, like any snapshot.** A rule of its own would have saved one exchange of messages, in a head that needs all stayers anyway.
- **A stay is a new seating, even if all stay.** So no link joins two lives, and no message of the old life reaches the new.
- **A member that has lost data still owes the ledger a header.** Rule 20 would have ended that, but a backup from the old life may have been put back after it had signed in the new.
- **A guard offers a plain `Settle` at every fourth try.** A ledger that refuses stays would otherwise keep its money for ever. That `Settle` displaces no stay.
- **An operator's `close` takes back the order,** whether or not the signature is out. If the stay lands all the same, the member closes the new life.
- **Pending transfers' dropped inputs are logged ahead of round H + 1.** Afterwards nothing could tell them from entries that are yet to be made. Those transfers are rejected with `owner_left`.
- **No checkpoint of H is written** (rule 22). The store already keeps all that leads to the ledger's header, so that header is taken to be H until its pages are final. A job rebuilds them, which is seldom needed: most are paid before the stay is final.
- **A watchtower follows every final stay.** It does not know whose it is, and it credits nobody. Its member signs nothing in the new life until it has followed.

### Groups

| Option | Cost |
|---|---|
| The leader begins the life through the group's log, as first designed | Each follower must start again in the middle of that log, and a node that was away needs an image that spans the cut. A group with no leader could not follow at all. |
| **Each node takes the life from the ledger, and mates link only within one life** | The group has no leader until two nodes have started again. It has stood still for a window anyway. |

The design feared that nodes which go on alone would have differing logs. They differ only above H, and all cut that. Each keeps its place in the group's log, and the next leader's rounds follow from H and M.
Four things that a group keeps needed a rule. A close that was only proposed must end. The cut must not pass for damage. An image must have the order. And a chosen round must survive, as it may be H.

We guessed that a follower's plain `Settle` could take the fuel that its leader's stay needs, and had followers hold theirs back. The ledger's queue already lets a stay take those inputs. That rule is gone, and its story remains.

### A member that is left out

It settles on H, with the code of any settlement. Only its answers differ, since the head goes on. A transfer that it has not seen saved is `unknown`, and never `head_settled`, as a stayer may save it.
It reads no balance but its own. Its condition is `paid_out`, so that no client takes the whole head for settled.

### What a second model tester changed

It had written none of the stay. Each change has a story and a mutant in `crates/sim/src/stays/tests/`.

**An exit took two windows.** The design let a signature go out once the close was final, and an operator's `close` after that had to wait for the new life's window too. P5 allows one window and a bounded delay.

| Option | Cost |
|---|---|
| An operation that takes a signature back | A new rule and queue place on the ledger, hidden from 0.9.0. A close on a new disk would rule out any later stay. |
| A short window for a life that closes on its first header | The ledger cannot know that nothing later was signed. |
| **Sign only in the last 26 blocks** | Every stayer must run in those, which is when a guard must be present anyway. |

The worst case is now the window and 39 blocks, which is 219 by default and was about 360. The last 13 would save 13 more, but a restart within them would end the head. The rule also makes the one about a final close needless.

**No stall closed the new life** if a stayer vanished after signing, as the restart forgot whom the node had heard. No file may say that, since a backup would have it too. So the process leaves it to its next program in the environment, as a group's node does with its place in the log.
We first handed it to the member before that had taken its new seat, which forgets it again.

**A backup from between `close` and `stay` closed the new life.** A member that carries a close signs nothing in the new life, so any certificate above G shows that the order was replaced.
Waiting for every peer would hold back an order, so the node waits 13 s at most. An order that no view has shown to be older than the new life holds in any case: it may have been given to a restored node, after the member had gone on.

**A firm that was left out with no disk never got its last state.**

| Option | Cost |
|---|---|
| Stayers keep a link to it, as to a joiner | It needs no code at that firm. But their pongs could confirm its barrier reads, and with none the link would drop every few seconds for good. |
| **It calls them as a guest, as a member calls a firm that has left** | A stayer answers under the old manifest, so one that has since replaced its head key cannot. |

**A restored node's `pending` transfer waited for ever** if the node never had H's state, or if only a watched maker spent what was paid out. It now notes the inputs whose owners a later stay paid out, in whatever old state it has.
One of those that is missing later is rejected, if whole history shows no spender. Marking the transfer as skipped would have been shorter, and wrong: that rejects it even where history has a hole.

**A node that could not write guarded only the ended life,** and so obeyed no `close`. It now asks for the new life's view as soon as it knows of it. So does a process that another has replaced. That one used to start again, and could then pass for the later of the two.

**A rollback of the stay ended the head one time in four.** [Guards counted blocks](../bugs/an-erased-stay-gave-way-to-a-settlement.md), and not tries.

**The refusal for fuel named too little.** A guard pays a fee to split what it is given, so the order was refused again for one coin. It now names a dispute fee more.

### The command

- **Numbers change in a stay,** so `stay --without 2`, run twice, would name two firms. The command therefore refuses unless the head waits for those members, or is closing.
- **An order that cannot lead to a stay closes nothing.** It is refused while an amendment is announced, or without the fuel. Otherwise it would end the head that its operator meant to keep.
- **Members tell each other their operators' lists,** unsigned. That serves only the status and the alerts, and no node acts on it.
- **A node with a new disk cannot know whether it has signed.** So its operator's `close` carries over, unless a fresh view shows the head open.

### How it is tested

`sweep 0 --count 10000 --stays` runs real members, groups, stores, watchtowers' memories and guards against the real ledger, in heads of 2 to 5 firms, for up to three stays.
Firms vanish, hide a certificate, close with a stale one, contest in the last block, or never sign. Stayers crash, also within a start, and get empty disks or backups of earlier lives. The ledger rolls back, and is flooded.
Amendments change the terms, replace a head key, bring a firm in or let one go: before a stay, after one, or cut short by one at any step. Heads have two assets, offers, lists of withdrawals, and two pages of outside owners.
At the end each answer, each snapshot that was shown, and each owner's money must fit the one chain of rounds that leads to the settlement. `crates/sim/src/stays/tests.rs` has a story and a mutant for each rule.

| Sweep | Found |
|---|---|
| 880 seeds, with lone members and one asset | A node with an old disk and the new manifest blamed a left-out firm for an undone certificate. |
| Seed 9416 of the same kind | [The judge was wrong](../bugs/a-judge-wanted-an-erased-deposit-refunded.md). |
| 1,300 seeds, with all of the above | In 8, a group's node with a new disk blamed a mate for rounds under a manifest that it had yet to learn. In 3, the story itself was impossible: an idle head was to close by a stall, or a firm that had left was to close it. |
| 3,250 more | In 3, [an undone round came back](../bugs/an-undone-round-was-salvaged.md). In 1, the head was idle again. |
| 750 from 40000, after those fixes | Nothing. |
| 2,500 from 50000 | In 42, the story took a leaving group's second node for another firm, and stopped there. |
| 900 from 61000 and 62000, and 3,600 from 70000, after [a second tester's changes](#what-a-second-model-tester-changed) | In 7, a firm that was left out kept calling another lost firm for its history, and waited a minute each time. It now calls only stayers, and those seeds pass. In seed 72495, [an undone header named a checkpoint](../bugs/an-undone-header-named-a-checkpoint.md). |
| 5,000 from 76000, after that fix | Seed 80450 failed as 72495 did. |
| 800 from 200000, after the fix of those two. Also 400 from 300000, with logs limited to 24 or 48 KiB and frequent checkpoints | Nothing. |

The simulator has no object store. `tests/processes/history/stays.rs` restores several lives from one, also by a volume, and lets an earlier life expire.
`tests/processes/stays/` takes real nodes, groups and watchtowers through the command, a lost disk, a second stay after an amendment, and the lost firm's return.
Tried by hand there: a node and `exit` of 0.9.0 show the head closed, with 0 blocks left, while the stayers save.
A script of the second tester's ran three trading wallets in three assets through a hidden certificate, the least fuel, two stays and a close. The lost firm came back with its disk, with none, or with 0.9.0. It held every owner's money on the ledger against the wallets' reports, balances and statements, and against `claim`.
It found the two bugs of the rollback and the fuel, and then passed three runs.
Also by hand, 0.9.0 opened and closed a head, and the stayers upgraded within the window and went on.

## Readers

### How far a reader goes

One function, `Manifest::stop_for`, says at which stay a reader stops. Commands, statements, archives and wallets all use it.
It passes every stay up to the last life in which its owner had a seat, and any other that its operator's file has. No file takes a member past the stay that left it out.

- **`exit` follows only the lives that have its key.** So the lost firm sees its payout however many stays follow, and cannot end a head that it is no longer in.
- **A receipt may lead through H.** A stayer proves an old transfer by a certificate of the new life, which the lost firm must not believe. The receipt's hashes pass the header that the ledger has, and that is proof enough.
- **An owner that was paid out gets a statement for each life.** With the payout as a line in one statement, a closing balance would no longer be the opening one plus the head's own movements, which the check of a statement and camt.053 rest on.

### Wallets

A wallet goes by its book's owner, since all its links stand or fall with that key. [The manual](../../docs/operate/wallet-operations.md#a-stay) has the three cases.

| The design | What we found |
|---|---|
| Readers drop cached rounds above H. | That is not enough. A read that fetched an undone round just before the stay was final can get its proof of "saved" just after. So rounds are kept for one life, and a read fails if the life has changed under it. |
| A wallet goes by its book's owner. | The journal's book can be out of date, and `head_settled` cannot be taken back. So a wallet first reads its accounts' records at H, and only then takes the head for settled. |
| It proves the book's end by reading every round. | It reads from the newest record that it had proven, and each round once for all accounts. Records were not stored at first, so after a restart any limit on history's age left its orders pending. The journal now has them, and a task renews the oldest each minute, as nothing else asks for an idle account's. |
| Waiting payments to the lost firm fail. | The engine decides that from the manifest, and not from a member's rejection, which could be a lie. The failure is a link like any other, with the new reason 7. |
| Silent on a wallet with an account of the lost firm. | Binding that account, or a capture that costs it nothing, would be rejected for ever and hold up the whole book. Neither is tried. |

A whole batch does not fail with a `payee_left` in it. It is whole as to money only, just as when one of its orders expires.

### A new head

After a whole settlement, or to rejoin, a firm runs `wallet init --after-head ID`. The new book pays only orders that were created later. Older and undated ones get 410 `pruned`, and never `failed`.

26. The firm's payout must be final, or the old head could pay a later order.
27. The date is in the book, and binds every account.
28. Accounts must be fresh, as first keys work again in a new head.

The date needed no new note. The book adopts one that nobody can read, and history that is gone already has just these rules.
But an operator may disown such an adoption, as thieves make them too. One that comes before the book has begun now counts as listed, for every journal.

Balances come back by `payout --csv`, a deposit to the owner's carrier address, and `pay --csv` from there. So no step has a journal of its own, and the two that move money are the commands that every firm already uses.
A wallet cannot see that a key was replaced in the old head, so `payout --csv` refuses a new account that has a record there.

### How the readers are tested

`crates/sim/src/wallets/stays/tests.rs` runs the wallets' random stories through one or two stays, with the firm as a stayer, as the member that is left out, and as an outside owner. `STAY_SEEDS` sets how many. Seven mutants each break a promise there.
The simulator's members answer at once and keep no rounds, so the rule for kept rounds has only a test on real processes, in `tests/processes/stay_readers/`. So have the commands.

`tests/processes/wallet/new_heads.rs` kills each step ever later, until a run ends by itself, and then runs it again, also with a lost journal. The new feed must have exactly the old books, all as `sweep`.
With 100,000 customers, on three cores of a busy Zen 5 with AVX-512 that also ran both heads, in a build with debug checks:

| Step | Kills | Time, with all killed runs |
|---|---|---|
| `payout --csv` | 12 | 1.7 s |
| `deposit` | 14 | 2.6 s |
| `pay --csv`, 100,000 rows | 20 | 56 s |
| `wallet init --after-head` | 12 | 1.3 s |

A third model tester ran that test with a release build, on six cores of a crowded Emerald Rapids. It passed in 98 s, so its time-out had come from the build, and no step is too slow.
Its own script had 103,334 rows in two assets and three files. It also killed members during `pay --csv`, lost the command's journal between kills, and then funded the carrier again and repeated every file. Each row was paid once, and the feed had exactly the books.
With no kills, 100,000 rows took 8.6 s. A repeat with no journal took 17.5 s, as it reads the book first.

## A third model tester

It had written none of the stay, and used real processes with blocks of 0.2 to 0.4 s. Each run ended with a settlement, whose payouts had to equal the clients' books.

| Runs | What they did | Found |
|---|---|---|
| 62, with 78 stays | Three or four firms, with groups, watchtowers and stores, each ran a wallet at its own node or at others'. The wallets passed exact amounts round, so a stale listing would have failed an order. Readers checked each `caught_up`. Nodes were killed, paused, wiped and restored, journals lost, and the ledger flooded and rolled back. Some heads were amended first. In 27 the members began with 0.9.0. | Nothing. In 7 the ledger was of 0.9.0 too, by the tester's mistake. The orders were taken, and the head settled. |
| 40 | With transfers pending, a stayer closed or vanished at a random block near the window's end, or came back with a backup from before or within the window. | Nothing. |
| 79 | Release 0.9.0 staged this one, and stayed installed at some of a firm's processes, which were present or away at the order. At the end each staged program was damaged, and a peer closed on an old snapshot. | Nothing. |
| 22 | A stayer's disk filled near the window's end, and its operator closed. | [The close was not sent](../bugs/a-full-disk-hid-a-close-after-a-stay.md). |

### The audit

It had excused any rejection by a stay if the payment was due within 2 s of the loss, and none from before. So it passed a wrong code, and failed a right one in a head that was merely behind.
Now `payee_left` needs a payee that was left out, and `owner_left` an input that the model had unspent at H and paid out. Neither may come before the orders. A payment that should have been saved by then misses a limit instead.

### Why the backlog has a tail

The main job's stay took W + 15 and W + 16 on a quiet Zen 3, and W + 17 before nodes loaded on several threads. An earlier run had 32 transfers unsaved 20 s later, and these had 363 and 436. Their histories show why.

- The head saves 80,000 a second at first, and then about 45,000. It refuses up to five tries for each that it takes, and a refusal keeps no place in any queue. So of a million transfers, some are refused 16 times and more, with a second or so between tries.
- A chained transfer lacks its input until its parent is taken, and the driver's pause for it grows to 5 s. Those were over half of the late ones.
- The driver holds a payment until all that it spends is saved. Most of the other late ones waited so, in one case nine deep.
- It sends nothing refused again once the run's time is over. That is why some were never saved.

About 200 of the chained ones last heard `unknown`, seconds after their tries. By reading, that is a look-up in history that the overloaded member gave up. We did not confirm it.

## What is left

- A disk that fails after the new life is logged does not open until it can be written. Its early guard contests meanwhile, and it takes an order to close.
- Nothing refuses an order while the ledger is still of 0.9.0, which takes no stay. The head then settles.
- A close that only a group's cut-off node has taken during the window does not stop the other two from going on. [Its answer says so](../bugs/a-lone-close-promised-too-much.md).
- [The main job's stay](../../docs/operate/stay.md#figures) missed its limit in one run of two. A start rebuilds the state from the disk. The state that an upgrade leaves in memory would serve instead, if the node first went back to H.
  Its backlog misses too. Members would have to take the oldest transfers first, or clients send no faster than they are saved.
- 400 heads have [stayed at once](../../docs/operate/stay.md#figures), but with a clean audit only as heads of three. On one machine, 3,000 nodes use up the local ports to the ledger, and the driver its open files.
- A paid-out firm's wallet with no node of its own needs every round since the records in its journal. If it was away for longer than history is kept, or its journal is new, its orders stay pending.
  Stayers could prove a record under H if they kept H's tree of accounts. A record of the new life will not do, as they could forge it.
- Only that firm's own node gives its wallet's final balances and the last page of its statements.
- `ledger pay --old-fuel` cannot tell a left-out firm's watchtower from a stayer's, and refuses both until the head settles.
- The checker's random runs have no stay. One story has.
