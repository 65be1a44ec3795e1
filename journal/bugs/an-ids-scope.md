# Ids that leave their scope

**Problem.** [Reading history](../decisions/history-is-the-record.md) held under every crash, but 0.5.0 still paid twice in five reproduced ways. In each, the payment
was in history that the payer did not read: another head's, another account's, the old key's, a service's, or history that was gone. Apart from what the
simulator showed, the choices were reasoned, and no rival was built.

## Another head or account

No history can show these, so a command's journal lists each scope's ids, before it signs.

| Option | Verdict |
|---|---|
| A file for each id, as `--id` has | Two syncs a row, for up to 100,000 rows. |
| Look into the other scopes' caches | They lack what was signed and not yet answered. They are read once, for what 0.5.0 paid. |
| One list for each scope | Chosen. It is 32 bytes an id, as it stands twice, and is [split as it grows](../decisions/a-commands-cost.md). |

A claim is dropped once a sweep and a read show the id unpaid. Without that, the rest of a half-paid file could never be paid in the next head.

## A change of key

A list of former addresses is needed in any case, as a thief may leave nothing to sweep. Alone it fails whoever forgets it, and a new key gets a new
journal by default. So `sweep` marks its transfers too.

| Whose mark counts | Verdict |
|---|---|
| Anyone's | A stranger could sweep one unit to an account, and then cancel its ids. |
| The same owner's | No better: anyone can make an address of any owner with an account key of their own. |
| One signed by the new key | The sweep would need both keys on one machine, also when it is signed offline. |
| Any that comes before the account first spends | Chosen. A stranger must get to an unused address first, and can then only block ids. `former = []` undoes it. |

**A wrong guess.** Having the new key read the old one's history seemed enough. But payers go on paying the old address, and a wallet that was left
running pays its pending orders from that. So the mark also stops it. Without that rule the simulator pays twice. With all the rules it passed 60,000 seeds.

The old key may be a thief's. A forged payment with other details is a conflict. A forged cancellation would tell a caller to pay again, so none counts
after the sweep. The present addresses are read first, as the first ending of an id stays.

## A service that a command cannot see

A command knows a service by its sweep, which a service that ran for months left in history that is gone. So a service sweeps again before it
pays, once its last sweep is an hour old. Each way to pay twice below was then reproduced.

**The sweep is just beyond the edge of history, and the payment is not.** Sweeping every account for each payment would close this, at up to 256 transfers a payment.
Instead a command doubts ids from the hour after the edge too. At first it made an exception where under two hours were kept, and paid twice there.
It now refuses every new id at a member with under an hour, and says to use another or a service.

**A cache of 0.5.0.** Its commands stepped over what 0.4.0 had pruned, where services had made memos, and left no note of that. Nor did they look for a service.
The cache cannot show what it really read, so all is read again, and whatever is gone by now needs `--created-at`.

**An account that was empty whenever the service ran.** An address's feed has an item only if money moves to or from it, and no output is of zero.

| Option | Verdict |
|---|---|
| A note beside the key file | Built first, and removed in "Show a wallet service in the history of its empty accounts". It did not follow a copied key, and the systemd unit cannot write there. |
| Send the account a unit with a memo | Anyone could, and so block its commands. Only a spend proves the key. |
| Lend a unit, and sweep it as other money | It lies there for some rounds. A thief with that key could take one after another, and the wallet would never pay. |
| Lend a unit, and send it back in the same round | Chosen. It costs two transfers an hour for each empty account, and only at a start or in hours with orders. |
| The same through an address derived from the account | Its own feed stays clean, but every wallet and command reads twice the feeds, and a crash strands the unit where nobody looks. |
| Name all accounts in each sweep, and have commands search the head | They would read all of history. |
| Pay nothing while any account is empty | That stops wallets with accounts that only receive. |

**A wrong guess.** A loan was first rejected because a shop would credit it. But the wallet serves a shop's feed and webhook itself, and leaves loans out.
Only someone who credits a service's account from a node's feed must skip them.
On a busy machine a start took 0.1 s with no empty account, 0.1 to 0.2 s with one, and 0.8 to 0.9 s with 255 (three runs each). Payments wait about as long once an hour.

| Rule | Without it |
|---|---|
| A second sweep follows the loans. | A command that found money there just before the memo could pay on. This one is only reasoned. |
| The unit is split off first. | The borrower's receipt would show the lender's balance. |
| History says what is owed, and a wallet repays it after a sweep and a read, as it pays ids. | A crash between the two transfers leaves the unit in the wrong account, and seeds show that. |
| An address that has only passed loans on counts as new. | A wallet that is started before `sweep` would ignore that, and pay the old key's ids again. |

**Found by looking for more of the kind.**

- A stopped service that found its entries intact took that as proof for its empty accounts too, where a command may have paid since. Those now need their history.
- The age of the sweep was checked before the read that follows it, which can take hours. It also went by a clock that stops while the machine is suspended.
- The independent checker found that a service of 0.4.0, which never swept, was not seen at all. Every command sweeps first, so a payment's memo with no sweep
  before it now shows a service. That also finds one of 0.5.0 whose only sweep is gone. If history is cut in the middle of a 0.5.0 command's run, that is taken for a service too.
- `sweep` to an address that had made one test payment handed over no ids, and only printed advice. It now refuses unless told.

**What is left.** A former address gets no loan, as the wallet lacks its key. If its history shows neither a `sweep` nor a service, a command with the old key and
another journal pays what the new one has paid. No memo can help there, as a stranger could send the same. Nor can a command see an older service on an account
where it left no such sign, until that has been started once as 0.6.0, with money. Both equal paying an id from another account with another journal.

## Giving up an id

Status 410 advised a new id, while another wallet could still pay the old one. Writing a stop at each 410 would end orders that only lack their
`created_at`, which callers may add. So a cancellation writes it, and only `stopped` advises a new id. It is a status of its own, as callers take
`cancelled` and `failed` to mean unpaid.

## Ended, and pending again

After a flipped bit the cache was read again from history, and meanwhile old orders were called pending. The store can also drop its newest writes and still add up.

| Option | Verdict |
|---|---|
| Say nothing is pending until caught up, at every start | A wallet that restarts while its members are down would take no orders. |
| Sync every ending before telling it | A second sync on each payment's path. |
| An unsynced file with the cache's sum and the machine's boot id | Chosen. A kill keeps it true, and damage or a restart of the machine breaks it. |

## No change in a receipt

The wallet merges an account's entries, so a payment's change was often its whole balance. Every payment now spends an entry of its exact amount.

| Option | Transfers for each payment | Rounds |
|---|---|---|
| Keep small entries for change | 1 | 1, but any change bounds the balance |
| Split, wait until that is saved, and pay | 1 and a share of the split | 2 |
| Split, and send the payments right behind it (chosen) | The same | 1 |

A member judges a transfer against its own lane, so both fit one round. A payment that overtakes its split is refused for now, and is sent again when
the split is saved. The chain is one deep, and a split is never cancelled, so one payment's fate does not touch another's.

With three members, 32 callers made 1,920 payments one by one, and a batch made 5,000. They took 1,231 splits, and all but 31 were saved in their split's
round. Nothing was timed. A command's payment with no id goes over HTTP, and took one more round in 20 of 20 runs.

## A payment with no id

A retry and a new, equal payment are the same command line, and only time tells them apart. Failing every resumed run would make `until pay; do` loops
pay twice. So a run within ten minutes of the last is a retry, and says so. A later one does nothing until it is told.
