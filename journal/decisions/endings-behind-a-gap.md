# What the wallets' simulator allows where a wallet cannot see

The simulator knows each id's true first ending, and a wallet may not. It allows another answer in three cases. In each, two pasts show the wallet the same links and memos.

W2 promises that a final status is true and stays "in every wallet that has its history", and that `stopped` can change. `stopped` says only that the id is not paid from now on.

| The wallet sees | One past | The other | It says | Why that is allowed |
|---|---|---|---|---|
| A gap, and then a payment of the caller's very order | The firm paid late. | The id had ended in the gap, and a thief paid a copy. | `saved` | It is true in both, as the payee has that money. The wallet lacks the id's history. |
| Two memos for one id, one at a former address whose sweep is gone | The address was still in use. | A thief wrote it after the sweep. | `stopped` | It is true in both, and any other status is false in one. |
| An unpaid ending in one book, whose adoptions are gone, and a later payment in another | Two wallets used the id, and were then joined. | One wallet changed its book, and a thief paid. | `stopped`, or `saved` for the very order | As for the two above. |

For the first, we weighed `stopped` in both pasts. That contradicts a wallet with history just as much, and would do so for every late payment of an honest firm.
We then built it: behind a gap the very order confirms nothing, so an undated resend gets the 410 and an older one `stopped`. It takes one condition in `judge_first`. On seeds 71,000,000 to 71,009,999:

| Seeds in which a resend got | Today | With that rule |
|---|---|---|
| `saved` for a thief's copy | 304 | 0 |
| The 410 or `stopped` for the firm's own payment | 2,433 | 3,068 |

So a refusal is possible, and we did not keep it. Half of those seeds have a bold thief, and it still takes a true `saved` from twice as many. A real firm has pruned history far more often than a thief who pays its payees.
In both pasts the payee has the money, and a caller who is not told so may pay again. Release 0.8.0 also documents that `saved`.

Each excuse goes by what the simulator really denied that journal, and not by what the wallet claims. We narrowed the first: the report must have the order's own output, and that journal must have had the order. We narrowed the second to gaps in memos.
The second also needs one of the two memos to be a payment. The third needs the payment to be the later ending, in the same head, with an adoption before it denied, none shown that ties the two books, and a payer other than the old book's account.

A fourth excuse, for a thief before a wallet's first start, applied in one seed of 1,000. It is [gone](../bugs/a-command-believed-a-book-that-it-did-not-list.md).

## Why there is no total order

A caller who was told `cancelled` can thus read `saved` at another journal. So the first and third cases have tests that are expected to fail.

We weighed letting the oldest ending of the firm's always stand, which would end the third case. But suppose that an id fails at one account, a command pays it from another, and the books are joined.
Once their first links are pruned, a new journal would call that paid id `failed`, with no thief at all, and its caller would pay again. Today's answer loses nobody money.

## Two books that were joined

Book A ends an id unpaid, book B later pays it, and A is closed. The thief may have been in either book, with a feigned adoption, and both pasts keep every assumption.
In one the id is `cancelled`, and in the other it is `saved`. The links are the same, so only something from outside can decide.

| Evidence | Verdict |
|---|---|
| A resend of another order than the payment's | Built, and taken back. The unpaid ending is true of that order, but once it is kept, a look calls an honestly paid id `failed`. A mistyped amount did that with no thief. If it is not kept, a final status does not stay. |
| That resend, and a disowned link that began B | Used. The operator has then said which book had the thief. |
| The payment spends from A's own account. | Used. A was closed by then, and a wallet that lists A has read it. |
| The `Rekey` that closed A came before the payment. | Unsound, so we built no question for it. B's wallet goes on paying from its own account until its file lists A. A thief's cancellation in A would then replace that true payment, and its caller would pay again. |
| The payer was once bound to A. | Used where A's adoption of it is kept. A `Rekey` does not name the book that an account leaves, and a record has only the present one. |

With no such evidence the id reads `stopped`, the only status that is true in both, or `saved` for the very order. Disowning the thief's payment decides it for every request.

## Besieged worlds

Ordinary seeds found a new kind of wrong ending in about every 100,000. Forcing a thief and gaps into every seed found nothing in 20,000. What helped was few ids, a fault at most steps, and a thief who feigns a new book's adoptions.
Those worlds found two new bugs in their first 20,000 seeds. Neither was about the order of endings.

`behind_a_gap_only_the_very_order_makes_a_payment_saved_whoever_has_signed_it` builds both pasts of the first case.
