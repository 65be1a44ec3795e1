# What the wallets' simulator allows where a wallet cannot see

The simulator knows each id's true first ending, and a wallet may not. It allowed `stopped` in four cases. In each, two pasts show the wallet the same links and memos. Where history has both endings, [the wallet now gives no status](two-endings-and-no-status.md).

W2 promises that a final status is true and stays "in every wallet that has its history", and that `stopped` can change. `stopped` says only that the id is not paid from now on.

| The wallet sees | One past | The other | It says | Why that is allowed |
|---|---|---|---|---|
| A gap, and then a payment of the caller's very order | The firm paid late. | The id had ended in the gap, and a thief paid a copy. | `stopped`, or the 410 with no date | It is true in both, and `saved` contradicts what the caller was told in the second. |
| Two memos for one id, one at a former address whose sweep is gone | The address was still in use. | A thief wrote it after the sweep. | `stopped` | It is true in both, and any other status is false in one. |
| An unpaid ending in one book, whose adoptions are gone, and a later payment in another | Two wallets used the id, and were then joined. | One wallet changed its book, and a thief paid. | `stopped` | As for the two above. |
| An ending at an account that it does not list, a later one, and then that account's adoption | The account joined, and a thief wrote the later one. | The firm wrote that, and the account is a thief's. | `stopped` | [The same](../bugs/endings-that-a-wallet-could-have-written.md). |

## A thief's copy of the very order

Up to 0.9.0, the very order was `saved` in the first and third cases.

For the first, we then weighed `stopped` in both pasts. That contradicts a wallet with history just as much, and would do so for every late payment of an honest firm.
We then built it: behind a gap the very order confirms nothing, so an undated resend gets the 410 and an older one `stopped`. It takes one condition in `judge_first`. On seeds 71,000,000 to 71,009,999:

| Seeds in which a resend got | 0.9.0 | With that rule |
|---|---|---|
| `saved` for a thief's copy | 304 | 0 |
| The 410 or `stopped` for the firm's own payment | 2,433 | 3,068 |

So a refusal is possible, and 0.9.0 did not keep it. Half of those seeds have a bold thief, and it still takes a true `saved` from twice as many. A real firm has pruned history far more often than a thief who pays its payees.
In both pasts the payee has the money, and a caller who is not told so may pay again. Release 0.8.0 also documents that `saved`.

For 0.10.0 it was proposed to call this a limit, as no rule tells the two pasts apart. That argument does not stand, because no rule needs to: `stopped` is true in both, and never contradicts a final status. So the very order now confirms nothing where a gap or an unpaid ending may have come first (`may_be_copy` in `rivals.rs`), and the simulator's excuse for a copy is deleted.
The two objections are met like this:

- **A caller may pay again.** A `stopped` report now names the payment in `other_payments`. Before, it hid it.
- **Honest firms lose a true `saved`.** An order that is dated after the gap keeps it. An undated one gets the 410 that asks for its date, as every new order at that journal already does. Only an order that was open across the gap's end reads `stopped`. The table overstates those, as the simulator prunes history that is seconds old.

A model tester then tried that cost on real processes, and found it larger:

| Found | Outcome |
|---|---|
| At a member that is not `own`, a gap ends only at the first link that is shown, as earlier ones could be hidden. So that link's orders always read `stopped`, however long after the pruning they were made. A rerun of a file of payments on a new journal got that for every row. | The wallet [reads the rounds before that link](#reading-back-from-the-first-link). |
| A restored wallet of a pair said `stopped` for good, while its partner said `saved`. It asked the partner only about ids whose text it lacked, and the very order used to confirm the rest. | It now also asks about each `stopped` id. |
| With that, the list still gave 7 and 8 paid ids as `stopped` in two runs under faults, in the moment before the partner answered. | The list waits for that answer. Ending the page early instead would have had two partners, and a statement, take each other for stuck. |
| The commands never named the other payment, so only a service's caller could see that its payee had the money. | They do. |

We first let the very order confirm a payment of the last head, taking it that a gap in this head cannot precede one. Seed 300098161 then read `saved` for a copy there. A gap here can hide the adoption of older endings, so that exception is gone.
The same sweep, of about 200,000 new seeds, found a needless `stopped` for a memo's payment (300013658), and an excuse that was too narrow (81014656).

One rule became needless, and is deleted with its mutant `wallet-lets-a-thief-undo-a-stop`. It put an older `stopped` before a thief's early payment, and the id now reads `stopped` without it. Four more mutants now cost a needless `stopped` where they gave a false `saved`, and are noticed as breaking W3.

Each excuse goes by what the simulator really denied that journal, and not by what the wallet claims. We narrowed the second to gaps in memos.
The second also needs one of the two memos to be a payment. The third needs the payment to be the later ending, in the same head, with an adoption before it denied, none shown that ties the two books, and a payer other than the old book's account.

Another excuse, for a thief before a wallet's first start, applied in one seed of 1,000. It is [gone](../bugs/a-command-believed-a-book-that-it-did-not-list.md).

## Reading back from the first link

A link does not say when the one before it was saved, and no member can prove an old record. So only the rounds themselves show that a member has hidden nothing.

| Which rounds | Verdict |
|---|---|
| All from the start of history, before the wallet starts | A firm that seldom pays would read days of the whole head's traffic at each new journal, and each command would too. |
| A fixed number | It only moves the edge. |
| Backwards from the first link, 64 at a time, until a header is older than the id in question | Kept, in `unread_rounds.rs`. The cost is the time that the order was open. An id that is older than all history costs nothing, and nor does a wallet that nobody asks. |

Only that request waits, and other payments go on. Orders that were pending at the start do hold up the start, as they would otherwise be given up. The same reading lets a new order be paid that used to get the 410.
If it finds a hidden link, the gap ends there. Nothing is stored but the gap's new time, since each start asks for its gaps again.

The first version noted the unread rounds before it had forgotten a gap that had shrunk, and so said `stopped` after a liar's page. `a_link_that_a_member_has_hidden_after_a_gap_stays_in_that_gap` found that.

## Why there is no total order

A caller who was told `cancelled` or `saved` can thus read `stopped` at another journal.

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

With no such evidence the id reads `stopped`, the only status that is true in both. Disowning the thief's payment decides it for every request.

### Why no status is right there

We first took this argument to make that `stopped` a limit of the promises. It shows only that the wallet cannot know.

A thief with an account's key can run the wallet's own program. So take a wallet that cancels an id in A and one that pays it in B, and let either be the thief. The head then has the same bytes, and a new journal reads nothing else. It cannot say `cancelled` in one past and `saved` in the other, and either word is false in one.
A model that had not written this argument tried to break it:

| Attempt | Why it fails |
|---|---|
| The oldest ending stands, or the surviving book's. | Each is false in one past, and a false `cancelled` has the payee paid twice. |
| A link carries the order's date, a secret, or a mark of its journal. | The thief's wallet writes them too, and a new journal has nothing to check them against. |
| The wallet that joins the books notes which ending it has told. | It may have a new journal, and a thief can write that note first. |
| The account whose key was later replaced had the thief. | Firms replace keys with no theft, and a theft can go unnoticed. Both pasts can have the same `Rekey`s. |
| The owner's `Rekey` that closes a book says which one is true. | The owner key is not stolen, so this is sound, but the operator must know. That is `disowned`. |
| The head keeps a root of each book's ended ids, and a link proves that its id is new. | That would stop a second ending within one book, also across a gap, for a proof in each link and a new format. It does nothing here, as each book has the id once. |
| Refuse to join books that share an id. | The thief could then bar the join for good, and the ids that are only in A could be paid again. |

`two_joined_books_have_the_same_links_whichever_of_them_had_the_thief` builds both pasts, and compares their links.

## Besieged worlds

Ordinary seeds found a new kind of wrong ending in about every 100,000. Forcing a thief and gaps into every seed found nothing in 20,000. What helped was few ids, a fault at most steps, and a thief who feigns a new book's adoptions.
Those worlds found two new bugs in their first 20,000 seeds. Neither was about the order of endings.

`behind_a_gap_an_older_orders_payment_is_in_doubt_whoever_has_signed_it` builds both pasts of the first case.
