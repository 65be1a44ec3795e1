# A successor: one command that moves a firm

Release 0.10.0 has [deleted the move](deleting-the-move.md). Its code and tests are in `5eaf2407`.

## The problem

A member that is gone for good ends the head. Each other firm was then left with one payout on the main ledger. It had to split that by customer from a CSV file,
set each replaced key again, make a journal, deposit, pay every customer, keep its own webhook from crediting those payments, and give every payer a new address.

`headwater wallet move` does all of it. It had to be safe to run again after a failure at any point, also with its own journal lost.

## How an old address stays good

An address names its head, so that nobody pays it where its owner is not looking. The new head must therefore learn that the owner now is.

| Option | Verdict |
|---|---|
| The new manifest says that it *continues* the old head, and any `Rekey` there is the owner's consent | The first plan, and not built. It changes the manifest's bytes in four languages, all firms must remember the option when they open the head, and a `Rekey` that was made for another reason would count as consent. A second move would need a list. |
| The old head's id as the new manifest's nonce | No change of format, but the other faults stay. |
| A *signpost*: a record at an address that is made from the account and the old head's tag | Chosen. It needs no change of format and no agreement between firms. It says just what is meant, and works in a head that was open already. It costs one record for each account and earlier head. |

The tag stands in the signpost's key in clear, so a later move can find the earlier signposts in the old state and set them up again.
A payer proves a signpost once, by an account receipt, and remembers it. An address that names this head costs nothing more than before.
The signposts go up last, so they also tell a second run that an account is done.

## How a balance comes back

| Option | Verdict |
|---|---|
| Deposit straight to each customer | A deposit has room for few entries, so 50,000 customers would need hundreds, and feeds would show each as new money. |
| Pay from the owner's plain address, with a special reference | That address may be a wallet's account. Its feed would then credit the deposit, and its book could refuse a command's ids. |
| Pay from an account whose key is derived from the owner's secret | A feed could not tell it from a stranger's account under the same owner. |
| Pay from a *carrier*, whose account key is a fixed hash | Chosen. Only the owner can spend there, and any wallet knows it with no state. |

The payments use the commands' engine, with ids made from the old head, the address and the asset. So the carrier's book keeps any of them from being paid twice.

Our first sketch gave each wallet a carrier of its own, to keep two wallets' money apart. But a second run with one more account in the file would then have had a new book, and paid everyone again.
So a firm has one carrier and one book, and each load has a sub-account of it.

A model reader who had not written it then found that the deposit's id still depended on the file. A run that stopped after its deposit, and was repeated with one more account,
deposited everything again, and left the first deposit at the carrier. Depositing only what the carrier lacks would mend that, but two wallets that move at once would then count each other's money.
So the new journal notes each load before its deposit, and an account that is added later makes a load of its own.

## What an operator's slips did

A model tester who had only the docs moved a firm with another wallet's journal, and with the `address` of a rekeyed account left out. Both runs succeeded, and the new wallet then called paid ids `failed`.
The command had believed the operator about the past, as `wallet init --after` must. But it has the settled state, where each account's record names its book and its key. So it now refuses a journal that lacks such a book, and a key that belongs to an unlisted account.
The tester also killed it while it made the journal, and every later run found the folder "not empty". A half-made journal is now made again.
And a resend of an id that had paid the vanished firm got 400, as its `to` named the old head. It now gets its old report.

### One check for both commands

`wallet init --after` has no settled state, so it went on taking the operator's word, and called paid ids `failed` after the same slips.
The cause was that a journal which had seen the settlement counted as whole for *every* account, also for those that it never had.

| Option | Verdict |
|---|---|
| Have `init` ask for the old node's folder too | A standby's machine has none, and a journal that had all the accounts needs none. |
| Count an unknown account's book as history that is gone | It gives no wrong answer, but one new account would put every old id in doubt, and a slip would go unnoticed. |
| A journal speaks only for the accounts that it had. For any other, the old head's records must show where its ids are. | Chosen. `move` has those from the state, and `init` gathers them from an archive's links and `Rekey`s. With neither, the account is refused. |

Writing that down showed a third slip, which `move` also missed: an archive, a key that is new in this head, and no `address`. No record names such a key.
So accounts that had no book at all are refused if their owner had one.

The same tester found four more things, which are now mended. A stale journal was taken with no word. A second run with a better one changed nothing: it now makes the journal again, unless a wallet has run on it.
Statements showed the balances as `received`, which a bookkeeper would count as income. And each run warned that it could not use its member, because the link outlived the engine.

The command also took any `Rekey` in the new head for a newer key. A model tester bound an account to a book there, which keeps the first key, and that key, once stolen and replaced, then spent all that was moved.
Setting the last key anyway could undo a change that really is newer. Believing the wallet's file fails if that names a key which only the old head has replaced. So money now moves only under the old head's last key, or under none.

On a second move, an operator can repeat the first move's whole line on another machine. Nothing in it names the head between, so the old balances are paid. The corrected run then added the right ones on top.
It now refuses if the new head has a signpost of an earlier head. So that a killed run does not look like that, the last head's signpost is set first.

### What a second reader found

A payment that the webhook had yet to post in the old head was never posted. Its money then came as a `sweep`, which nobody credits, so the customer lost it.
Carrying such payments over would need the old head's history, which a journal lacks. So both commands now refuse until a journal shows that the posts have reached the settlement.
A program that reads the feed keeps its own cursor, so for that the runbook can only give the step.

On a second move, the first head's archive with the second head's journal paid the first balances again, because an archive counted as covering its own head. The balances must now be of the journals' head.

## How long it takes

`scripts/move_trial.py` moves one account whose customers each have three assets, between two heads of three members with 1 s blocks. Each figure is one run on a 32-core Zen 5 machine that was saturated with builds.

| Customers | Balances | The move, from the final settlement | A second run |
|---|---|---|---|
| 100 | 300 | 12.8 s | Under 0.1 s |
| 50,000 | 150,000 | 21.7 s | 0.4 s |

The goal was 30 blocks. The deposits take 13 of them, and run side by side. The payments took 9 s, which is under one block of 20 s. Both runs were made before loads were noted in the journal.

## What is left

- With an archive and no journal, nothing shows that a later head has followed. Only the command's own journal then stops a second move of the same balances.
- An account that is put into the file after the journal was made is taken to be new, as `--first` takes all. If it was another wallet's in the old head, its old ids are not known here.
- The owner's key must be on a machine with a network. The deposits and the `Rekey`s could be signed offline, but the payments would need a hot key at the carrier.
- Customers' tokens do not follow, because a token is good only by a link in this head's book.
- No header covers single entries. So the balances are as good as the firm's own checkpoint, unless they come from an archive that starts at snapshot 1.
- Only the command's journal stops a firm from moving one wallet into two heads. Without it, the firm would fund its customers twice from its own money.
