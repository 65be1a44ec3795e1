# Three kinds of order get no final status

**Open,** but the first is [now left only](#how-the-date-moved) at a wallet that is cut off. Two break W3, which says that a pending id ends with no caller, and one is refused until it has a date. Each came in with the fix of a wrong final status, and any ending would bring that back.

**Found by** model readers of those fixes, and a model tester's load script. Tests show each on real processes.

## An order from after the settlement

A wallet takes orders until it has heard of the settlement. One that was made after the settling block stays `pending` there.
0.9.0 took them until that block was final, which is 200 s. A wallet now refuses new ids once the ledger's tip has it, and looks four times a second. That leaves about half a second, and wallets that are cut off.

It cannot be `saved`. It cannot be `failed` either: no book can record that, and the next head pays every order that is dated after the settlement, whichever journals it was given. The caller's resend would [pay an id that had failed](an-undated-order-failed-and-was-paid.md).

| Option, none built | Why it is no fix |
|---|---|
| Move the date that divides the two heads | A wallet that is cut off takes orders past any date. |
| Take an order only once a header or block shows that its date is before any settlement | Every order would wait for a round before it is taken, and none would be taken while the wallet is cut off. |
| Have the next journal take the order over | That ends it only if the firm goes on, and gives this journal. |

The report says to send it to the next head, where it is paid.

For 0.10.0 we looked again at moving the date, to the block that makes the settlement final. A wallet that is in touch takes no order after that, so only those that are cut off would be left. It is not safe while a next book goes by the settlement's date:

- A journal that 0.9.0 has made for the next head pays every order from after the settling block. A wallet of the old head cannot know which release made it, or will. It would fail an order that is paid there, and a wrong final status is worse than none.
- Both heads must have the same date. The block that makes a settlement final is not final itself, so two wallets can read two times for it. A fixed margin after the settlement is the same for all, but blocks can come later than announced.

Both go away once a new book pays only orders from after its own first link, and that link waits for the payout to be final. `wallet init --after-head` now makes such a book. The date can move only once `wallet move` and `--after` are gone, and even then a firm may have made its next journal with 0.9.0.
So the old book must also show that a later release had it before the settlement. A flag in the journal would not do: a fresh journal would then refuse an order that another had failed.

### How the date moved

With [the move gone](../decisions/deleting-the-move.md), a next book pays only orders from after its first link, and that link waits for the time of the ledger's tip once the payout is final.
So the two heads need no common date. The old wallet may fail any order that it knows to be from before the payout was final.

| Date | Verdict |
|---|---|
| That of the block which makes the settlement final | A rollback can give it a later time, after the next book has begun. Waiting until it is final too would hold `wallet init` up for ten more blocks. |
| A fixed margin | `wallet init` would have to wait it out, and a wallet could not tell whether 0.9.0 had moved the firm. |
| **That of the last block in which this wallet saw the settlement not yet final** | Kept, in the journal. It reads the block first and asks about finality afterwards, so the bound holds whatever a rollback does. |

A wallet that saw that was of this release before any move could begin, which ends the worry about 0.9.0. Another journal may refuse an order that this one has failed, which contradicts nothing.
A wallet that lacks the ledger for all ten blocks learns no such date, and its order stays `pending`. To end that, it would have to refuse all orders while it lacks the ledger.

The news of a settlement used to come with a member's status, so a wallet that reached no member went on taking orders. It now comes from the ledger alone.

## A new order with no date

Once the wallet knows of the settlement, such an order gets 410 `pruned`, as it does in the next head. Its id stays unused, so nothing is pending. But 0.8.0 failed it, so a caller that sends no dates has to change. Sent with its date, it ends in one head or the other.

It cannot fail as it is. Take an order that is first made after the settlement, and a next wallet that was not given this journal. That wallet sees the same whether or not the order came here first with no date. If it did not, the wallet must pay it. So it pays it either way, and `failed` would be false.

| Option, none built | Why it is no fix |
|---|---|
| Fail it, and have the next journal take the failure over | Any copy can fail ids, also after the move, and a journal can be lost. |
| Divide the heads at the move, and fail what comes before the ledger shows its mark | `wallet init --after` leaves no mark, and orders that are dated between the two would no longer be paid. |
| Call it `stopped` | That too says that it is never paid from now on. |
| Forbid adding a date to an order that has failed | W2 would then rest on the caller, whom the next head tells to add one. |

**What was mended.** The refusal was `not_ready`, which says to try again, so the libraries resent until their time was up. They raise `pruned` as soon as each of their wallets has said it. A new code would not do: they would not ask the partner, which may have had the order in time.
An undated order that was taken just after the settlement was refused even with a date from before it. That now fails it. `undated_orders.rs` tests both.

An order that is dated after the settlement still gets `not_ready`. There a resend does help, once the URL leads to the next head.

## No ledger, and no `own` member

If the whole ledger is down, members stop saving, and W3 promises nothing. But if only the wallet is cut off from it, the order is paid and reads `pending` until the ledger is back.

The wallet then sees just what it would see if the keys that it knows had been replaced and had leaked, and its members showed [a forged head](former-keys-and-no-ledger.md). W3 wants `saved` in the first case, and W2 forbids it in the second. Asking every listed member does not tell them apart, as W2 must hold if all of those lie.

Marking the firm's member as `own` avoids it, and listing several URLs of the ledger makes it rarer.

**Tests.** Three of `endless_orders.rs`, which are expected to fail. For the date, `an_order_that_is_taken_after_the_settlement_ends` there, and a story with a mutant in the simulator's `settlements.rs`.
