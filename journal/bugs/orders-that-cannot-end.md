# Three kinds of order get no final status

**Open.** Two break W3, which says that a pending id ends with no caller, and one is refused for ever. Each came in with the fix of a wrong final status, and any ending would bring that back.

**Found by** model readers of those fixes, and a model tester's load script. Tests show each on real processes.

## An order from after the settlement

A wallet takes orders until it has seen a final settlement. One that was made after the settling block stays `pending` there.

It cannot be `saved`. It cannot be `failed` either: no book can record that, and the next head pays every order that is dated after the settlement, whichever journals it was given. The caller's resend would [pay an id that had failed](an-undated-order-failed-and-was-paid.md).

| Option, none built | Why it is no fix |
|---|---|
| Refuse new orders once the ledger's tip shows a settlement | The wallet hears of that late, or not at all, so it only shortens the time. |
| Move the date that divides the two heads | A wallet that is cut off takes orders past any date. |
| Take an order only once a header or block shows that its date is before any settlement | Every order would wait for a round before it is taken, and none would be taken while the wallet is cut off. |
| Have the next journal take the order over | That ends it only if the firm goes on, and gives this journal. |

The report says to send it to the next head, where it is paid.

## A new order with no date

Once the wallet knows of the settlement, such an order gets `not_ready` for ever. Its id stays unused, so nothing is pending. But 0.8.0 failed it, and a caller that resends until it has a final status now never stops.

The wallet cannot tell whether it was made before the settlement. If it was made later, the next head pays it when it comes with its true date, so `failed` would be false. Sent with its date, it ends in one head or the other.

## No ledger, and no `own` member

If the whole ledger is down, members stop saving, and W3 promises nothing. But if only the wallet is cut off from it, the order is paid and reads `pending` until the ledger is back.

The wallet then sees just what it would see if the keys that it knows had been replaced and had leaked, and its members showed [a forged head](former-keys-and-no-ledger.md). W3 wants `saved` in the first case, and W2 forbids it in the second. Asking every listed member does not tell them apart, as W2 must hold if all of those lie.

Marking the firm's member as `own` avoids it, and listing several URLs of the ledger makes it rarer.

**Tests.** All three of `endless_orders.rs`, which are expected to fail.
