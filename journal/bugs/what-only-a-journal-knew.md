# Answers that only one journal knew of

Three known wrong answers had one cause: a wallet said that something was over, and only its own disk had that. Five new process tests failed before the change.

## Tokens

A token was taken away by cancelling an id named after its hash. A wallet that had never seen the token could not name it, and after the settlement no link could be saved.
The tests showed a third route: a running wallet checked a token against a copy of the book that it only read now and then.

**The rule.** A token is good only while its link is the newest for its sub-account, in a head that is open.

| Option | Verdict |
|---|---|
| Number each sub-account's changes, and cancel the first free number. | It needs nothing of the engine. But two wallets can both take one number for theirs, and a wallet that lacks old history cannot find the first free one. |
| Revoke all tokens made before a time. | It needs no link for a first token, but rests on two wallets' clocks. |
| A new kind of note, with a row for each sub-account. | Right, but it needs a second path through tasks, the order log and signing. |
| **Ids whose hashes share their first half.** | Chosen. They are cancelled like any other, and the cache already has them side by side, each with its snapshot. |

It costs a link for each token that is made, so none is made in a stall. Each request of a customer waits for one read of the book, which all waiting requests share.

For a settled head, the other choice was to refuse the removal. That is honest, but leaves a stolen token good at the start of the next head. Customers need a new address there anyway,
so their tokens now end with the head. A change that was pending at a crash is not taken up again, as it could land days later and replace a newer token.

## `head_settled`

A settled head takes no link, so the next head can know of this ending only by what the order carries, or by a journal.

**The rule.** An id fails in a settled head only if the next head can know that.

Both heads can read one time, that of the ledger's block that settled the first. An order that was created before it fails in both, and one that was created later fails in neither.
The new book adopts the old one only after that time, so a wallet with no old journal doubts all such orders too. An order whose `to` names the old head was already refused.
For the rest, `wallet init` now takes any number of journals, and marks each, so that a wallet which is started on one again fails no more undated ids.

Waiting for that time uncovered an older bug. A wallet moved an idle head's clock with a nonce, and `wallet init` takes a book that starts with one for a command's. Until it has adopted all, it now uses an empty note.
The simulator then failed in one world of a hundred: a wallet that had lost its cache, but could read the archive, had neither the time nor a doubt. It now takes the time of the adoption.

The first idea was to draw the line at `wallet init`, and let the old wallet fail everything. But an old wallet that is left running would then fail orders from after the line.

### What cannot be mended

Take two worlds with the same ledger, the same heads, and the same journals given to `wallet init`. In one, a second wallet was made after the settlement, and said `head_settled` to an order with no date and a plain address.
In the other there was no such wallet, and the order is new. The next head's wallet gets the same bytes in both, so it does the same in both. There are three ways out.

| Way out | Why not |
|---|---|
| Pay no undated order in any head but a firm's first. | Every caller that follows the docs of 0.7.0 would stop working, for good. |
| Never say `head_settled` to an undated order. | It leaves no wrong answer. But such an order would never end if no head follows, which breaks the promise that a pending id ends, and callers that send until the reply is final. |
| Write the ending on the main ledger. | A wallet has no funds there, and each id would cost a fee. |

That case stayed at first, as a stated assumption. [The first way out](allowances-that-hid-faults.md) has since ended it.
