# What a wallet may believe when history is silent

**Problem.** After [catching up](old-wallet-journals.md) was built, two copies of a journal could still pay an id twice. One was
taken just after `accept-gap`, and paid 25 ids again. The other came from 0.1.0, and was believed once. Both held the same flag,
"the next search may skip", and a flag in a file is copied with it. The choices below were reasoned out. No rival was built.

## An acceptance is never stored

`accept-gap` runs the catch-up itself, and may skip only while that process lives. What it leaves is an ordinary journal,
with entries and a bookmark as its proof. It signs no payment, so a list can be mended before the wallet starts.

| Instead of | Why not |
|---|---|
| Storing the snapshot that it was given at | Sound, but a busy head prunes past that before the wallet starts, and the operator starts over. |
| Storing the account's entries | It needs the members too, proves nothing for an empty account, and is a second kind of proof. |
| Storing the time | It would rest on clocks, and a copy restored soon would pass. |
| A flag on `serve` | It would stay in a unit file for good. |

The price is that the command needs the head. It waits rather than fails, so that a script which runs it early still works.

## Payments with no mark

Whatever a later copy of a journal signs is saved after the last snapshot that the journal has a payment in. So that is the
bookmark of a journal from 0.1.0. From there, marked payments are learned, its own transfers are known by their ids, and any
other payment stops the account. An empty journal gets the same rule from snapshot 1, as it may replace one from 0.1.0.

- The feed does not say which key signed, so a payment by the owner stops it too. After the first mark the wallet had been
  upgraded, so later ones are the owner's. Journals moved to version 2 partly so that 0.1.0 cannot run on them.
- Proving such a journal current from its unspent change was dropped as unsound. Version 0.1.0 spent new money first, so a
  top-up that was paid out whole leaves no trace. An honest upgrade whose last payment is pruned therefore needs the operator.

## Wrong lists

The pruned snapshots are in no member, so a list cannot be checked there. But a list runs until now, and the end of it can be
checked. One that omits a payment there is refused, although the mark would have given the id: it is no evidence for the rest.
The check comes before anything is recorded, or a second try would pass on what the first had learned.

A check of the balance was dropped, as money that came in during the gap is unknown too. An archive has the marks, and reading
one would replace the list for those who keep it. That is not built.

## Payments with no change

They have no mark, so a search did not know them, and the bookmark passed them. Now a search knows the journal's open transfers
by id, and the bookmark stays behind them all. Every catch-up then decides every open payment. That holds when it needs no
history too: a transfer's inputs stay held until a saved transfer of the wallet's has spent them.

- An earlier version's bookmark may already be past such a payment. Taking it for dead would pay twice, so if no member decides
  it, the search starts at snapshot 1.
- A running wallet can lose an outcome as well, behind a long outage. After some six seconds of answers that may mean "pruned",
  the account catches up again.

The test that draws faults from a seed now has an operator who accepts gaps, and requires that nothing stays pending, also
with pruning. It passed 700 seeds, and runs 12.

## What a check covers

**Problem.** The promise checker had an id paid twice in two more ways, and one shown with a wrong amount.

**Wrong guesses.** Each took a fact about one thing for a fact about more:

- that a list which passed before the fence was still complete after it;
- that accounts could catch up apart, although they share their ids;
- that a pending order was the one that a listed transfer had paid.

**Late payments.** The search after the fence may now skip only snapshots that the check had passed, and fails on a payment
with no id that the check had not seen. Checking only after the fence would be simpler, but the engine commits as it learns,
so a refused list would leave traces. The same hole let through a payment whose earmark was pruned, and marks that were
pruned between the two searches.

**Accounts.** Paying once outranks paying soon, so all accounts wait for the last one at a start.

| Instead of | Why not |
|---|---|
| Ids for each account | It changes what an id means to callers, and one that retries from another account would pay twice. |
| Taking one account's unspent entries as proof for all | A snapshot of a running wallet's disk has an idle account's entries as they still are. |
| Signing again what the journal had signed once | Its transfer may have died at the fence of a copy that then paid the id from another account. Sending the same transfer is safe. |
| Stopping all for a gap met while running | That account caught up at the start, so the journal has all its ids. |
| Searching a removed account's history | Without its key there is no fence, and the journal keeps only a hash of its address. The operator retires it. |

An unpaid ending that is reached meanwhile is recorded, but told only once all have caught up, as a payment in history outranks it.
A journal cannot know of an account that was added after it was copied, so that is an assumption of W1.

## A damaged manifest

The store writes a checksum of each table's manifest and never compares it. It asserts on the contents instead, and release
builds abort on a panic, so nothing can catch that. The wallet compares the checksum before it opens the store. This reads a
file that is the store's own, so every test that opens a journal would fail if its layout changed.
