# The stay: a head outlives a member

## The problem

When one firm is gone for good, the head settles, and every other firm must move to a new one. A model tester who tried that as a payments firm would needed 25 steps and the cold key.
Every waiting order failed, customers' tokens and cursors died, and 1,000 card holds vanished. `wallet move` is also where testers kept finding losses, as no simulator runs it.

So a head closes and is contested as before, but its settlement can be a *stay*, signed by a majority, the *stayers*. It pays everyone else, and the head goes on under the same id.
Each stretch between settlements is a *life*. H is the header that wins the contest, M the new life's manifest, and G its first signed header. A stay that fails is a plain settlement.

**No operator can order a stay yet.** [What is built](#what-is-built) is at the end. Every commit of it has a subject that begins with `Stay:`.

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

16. It signs G only once the close is final.
17. It has heard its watchtower and every stayer, has H's state, and H is no lower than its own certificate.
18. The order needs fuel for this exit, all pages and a whole reserve.
19. It signs again whenever H changes, and sends that to the stayers. Every stayer's guard offers the stay, and contests as usual meanwhile.
20. Closes, alarms, stall counts, approvals and a guard's memory of its contests belong to one life. Only an operator's `close` after the signature carries over.
21. Before it shows anything above H, it durably sets aside all that came of undone rounds.
22. It keeps a checkpoint of H, also in its object store, until all pages are final.
23. A group's leader signs once the order and the close are committed, and begins the life through the group's log.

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
Whatever asks for the head's id gets the first life, closed for ever. That is 0.9.0, and also every part of this release that has not been taught about stays. They can so be taught one at a time.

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
- **A guard offers a plain `Settle` in every fourth block.** A ledger that refuses stays would otherwise keep its money for ever. That `Settle` displaces no stay.
- **An operator's `close` takes back the order,** whether or not the signature is out. If the stay lands all the same, the member closes the new life.
- **Pending transfers' dropped inputs are logged ahead of round H + 1.** Afterwards nothing could tell them from entries that are yet to be made. Those transfers are rejected with `owner_left`.
- **No checkpoint of H is written** (rule 22). The store already keeps all that leads to the ledger's header, so that header is taken to be H until its pages are final. A job rebuilds them, which is seldom needed: most are paid before the stay is final.
- **A watchtower follows every final stay.** It does not know whose it is, and it credits nobody. Its member signs nothing in the new life until it has followed.

### How it is tested

`sweep 0 --count 1000 --stays` runs real lone members, stores, watchtowers' memories and guards against the real ledger, in heads of 2 to 5 firms, for up to three stays.
Firms vanish, hide a certificate, close with a stale one, contest in the last block, or never sign. Stayers crash, also within a start, and get empty disks or backups of earlier lives. The ledger rolls back.
Amendments change the terms, replace a head key or bring a firm in: before a stay, after one, or cut short by one at any step.
At the end each answer, each snapshot that was shown, and each owner's money must fit the one chain of rounds that leads to the settlement. `crates/sim/src/stays/tests.rs` has a story and a mutant for each rule.

Of 880 seeds, one failed: a node with an old disk and the new manifest blamed a left-out firm for an undone certificate. That is mended.
It has one asset, one page, no lists, offers, links, floods or leavers, and no history limit but in one story.

`tests/processes/stays.rs` takes real nodes and watchtowers through a stay that the test signs, then through a lost disk, and then has the watchtowers alone contest.
Tried by hand there: a node and `exit` of 0.9.0 show the head closed, with 0 blocks left, while the stayers save.

## What is built

| Rules | Where | State |
|---|---|---|
| 1 to 10 | `format`: `stay.rs`, `life.rs`. `ledger`: `lives.rs`, `contract.rs`, `queue.rs`. `ledger-net`: `routes.rs`, `block_page.rs` | Built |
| 11, 13, 15 | `format`: `Header::end_derived`, `Manifest::takes`. `state`: `stay.rs`, `book/members.rs`, `pages.rs`. `head`: `member/lives.rs`, `intake/logged/orphans.rs` | Built, but for `crates/model` |
| 12 | `format`: `Manifest::has_undone` | The check of certificates and receipts. No reader drops its cached rounds |
| 16 to 19 | `head`: `member/lives.rs`, `staying.rs`, `staying/votes.rs`. `guard`: `staying.rs` | Built for a lone node, behind `Request::Stay`, which no route sends |
| 20, 21 | `store`: `next_life.rs`, `history/undone.rs`. `guard`: `Guard::follow`. `node`: `Driver::must_start_again`. `tower`: `Views::following_stays` | Built for a lone node, its early guard and its watchtower |
| 22 | `head`: `staying/pages.rs`, `jobs/earlier_pages.rs`. `guard`: `fanout.rs` | Built from the data folder. Untried with an object store |
| 24, 25 | `format`: `KnownManifest::prove` and `enter` | The rule. Members and guards call `enter`, and no reader does |
| 14, 23 | | Not built |

## What is left

Whatever is not named above still asks the ledger for the head's id, and so sees it closed for ever. The pieces below share few files. Only the last needs the others.

| Piece | Rules | Where | What to know |
|---|---|---|---|
| Groups | 23 | `group`: `content.rs`, `bounds.rs`, `replica/`, `handshake.rs` in `node`. `head`: `is_lone` in `member/lives.rs` | A group refuses the order and never follows. Its images leave out `life` and `staying`, and its followers take none of the three new records. So a lone node that has stayed cannot become a group. |
| A member that is left out | | `head`: `member/events.rs`, `recovery.rs`, `ledger/view.rs`. `node`: `payout.rs`. `api`: status | It stays `closing` for ever, and refuses transfers. It needs `paid_out`, its payout's file, its archive's end and `unknown` for open transfers. Its guard pays pages, but never from the reserve. |
| The rest of the node | 20 to 22 | `node`: `waiting_member.rs`, `amending.rs`, `key_reuse.rs`, `upgrading.rs`, `saved_note.rs`, `stages.rs`, `history/joining.rs`, `history/offsite/`. `store`: `history/aside.rs`. `server`: `routes/funding.rs`, `routes/balances.rs` | Each asks for the first life, or is untried. Object stores and volumes are untried: the cut assumes that no undone round was uploaded. `fill_from_aside` and the bucket start with the settings' manifest, under which an undone round still verifies: give them the log's life first. |
| Exits and money | 9, 24 | `tower`: `exit.rs`. `claim`. `src/commands/`: `deposit`, `withdraw`, `claim`, `close`, `exit` | `exit` shows the first life's amount, and would wait for ever. It must follow only lives that have its key. `ledger-net`'s `settled_header` knows no lives. `ledger pay --old-fuel` (`ledger_payment/old_fuel.rs`) goes by the first life too. |
| Wallets | 12, 14, 24, 25 | `wallet`: `verifier*`, `partner.rs`, `routes/statement.rs`. `book`: `engine/settlements.rs`, `tasks.rs`, `tokens.rs` | See below. `payee_left` must fail an order, with links signed ahead of it. |
| Other readers | 12, 14, 24 | `reconcile`, `inquiry`, `bench`'s audit, `src/commands/`: `receipt`, `rekey` | Round H + 1 lists no debits, so statements need a line for the payout, and two payouts need two ids. |
| Clients and checkers | 11 to 15 | `clients/`, `checker/`, `crates/model`, `docs/api.md`, `openapi.yaml` | They know neither manifests of version 3, nor rounds without parcels, nor the codes `payee_left` and `owner_left`. |
| A new head | 26 to 28 | `book`, `wallet`, `src/commands/` | See below. It needs no stay. |
| The command | 3, 18 | `server`, `src/commands/stay.rs`, status, the docs | `headwater stay --without 2` makes `Stayers::consent`, perhaps offline or ahead, and sends `Request::Stay`. Peers must be known to read `Message::Stay`. Then delete `wallet move`. |

Known gaps in what is built:

- A node that fetches round H + 1 from a peer, as after an old backup, does not learn which of its pending transfers were paid out. They wait for their inputs.
- A node derives only its newest life's rounds. For earlier ones it needs a peer.
- A node whose settings name a later life that the ledger never shows loads nothing, and does not say why.
- A disk that cannot be written does not open while it has a life to begin. Its early guard still contests.
- Nothing was measured: not the cut of a large index, the rebuilding of pages, or many heads that stay at once.

### The plan for wallets

A wallet goes by its book's owner.

- **A stayer** sees a stall.
- **For a paid-out member** the head has settled. It proves its book's end under H, since liars could forge a later record. Rule 15 keeps `failed` true if one stayer is honest.
- **An outside owner** serves all up to H, and refuses new ids until its operator's file names M. Its ids cannot fail sooner, as another copy may go on and pay them.

### The plan for a new head

After a whole settlement, or to rejoin, a firm runs `wallet init --after-head ID`. The new book pays only orders that were created later. Older and undated ones get 410 `pruned`, and never `failed`.

26. The firm's payout must be final, or the old head could pay a later order.
27. The date is in the book, and binds every account.
28. Accounts must be fresh, as first keys work again in a new head.

Balances come back by `payout --csv`, a deposit to the owner's carrier address, and `pay --csv` from there. What 0.9.0's moves wrote must stay readable.
