# An ending that may not be the first

**The problem.** A thief with the book's key can end an id a second time. A wallet that could not read the first ending reported the thief's: behind a gap in history,
and in the next head, where no link shows a failure. [Both were known](allowances-that-hid-faults.md#two-bugs-that-i-had-called-limits), and the simulator excused them.

**The rule** is in [the book's page](../../docs/book.md#when-the-first-ending-cannot-be-seen), and in `engine/endings.rs`. Requests, waiting callers and the list now all go through one function, in place of four.

## What confirms an ending

| Option | Verdict |
|---|---|
| The link carries its order's date. | No use. A thief writes any date. |
| Only the caller's date. | Too strict. A caller of 0.7.0 who resends with no date would lose `saved` for a payment that it can see. |
| **The date, or the very order that was paid, or the partner's list.** | Chosen. Without the partner, a standby in the next head could name no id. |
| `stopped` for a look with no date. | True, but final, and nearly all such links are the firm's own. So it gets 410, which asks for the date. |

The cost: behind a gap, a `GET` with no date for an id that this journal never had gets 410, where 0.7.0 said `saved`.
One difference between wallets stays. If the very order is paid after a cancellation that is gone, a wallet behind the gap says `saved`, and one with all history says `cancelled`.

## When history turns up

| Option | Verdict |
|---|---|
| Any older unpaid ending replaces a payment. | Wrong. It hides a real payment where two books were joined, and a thief could adopt an old cancellation. |
| Only one from the same book does. | It misses a cancellation in adopted memos, or in a closed book. |
| Read everything again. | The members may have lost what this journal had read. |
| **Keep the losers with the record, and compare places when somebody asks.** | Chosen. A record grows by 29 bytes. Each source notes the first link that adopts all of it. |

## What the fix itself had missed

| Found by | Fault | The rule now |
|---|---|---|
| Seed 10,128 | A thief's memo made the wallet take back a true ending of a journal of 0.5.0. | A kept loser bears it out. |
| Seed 23,194 | An old journal made up for a gap, but lacked the sweep that showed a memo to be a thief's. | Two such memos leave the id in doubt, and that history is asked for again at each start. |
| 3 of 100,000 seeds | A failed id with two orders showed one to a resend, and the other to a look. | The first order stays, and the second is a conflict. |
| A second reader | Any token could confirm a thief's payment for everyone, by asking with today's date. It got 403, but only afterwards. | The journal keeps nothing from a token that could not have ordered the id. |
| Reading the simulator | Its thief always waited until a new book had made its adoptions. One who did not was believed by new journals, in 183 of 4,000 seeds. | A link that came before the adoption of an older ending is in doubt. |
| That bolder thief | Three ways in which a third ending made the wallet drop or overlook the true one, and a repeated cancellation that read `head_settled`. | Losers are kept until an ending is confirmed. |
| 2 of 50,000 more seeds | A thief lifted the doubt about its link by linking the same ending again. | A repeat lifts no doubt. |
| Reading the code | A stranger ends an id in its own book in the last head, and a thief adopts that book in the next. | Such an ending is in doubt, unless its source was the wallet's there. |

For that last case I first let the order's date decide. That called true cancellations at unlisted former addresses `head_settled`, in 13 of 5,000 seeds.

## The tests

The simulator accepts a thief's ending only if nothing came before it, and only `stopped` may change. Half of the seeds from 10,000,000 on have the bold thief, so older seeds replay as before.
It newly accepts `stopped` in the [three cases](../../docs/book.md#when-two-endings-compete) that no date can decide, but never for the resend of a paid order.

Sweeps with the bold thief went on finding faults to the end, at last one seed in 25,000, so longer ones may find more.

The first 20,000 seeds no longer notice the loss of `wallet-cancels-in-doubt`, so a story does. Without `wallet-orders-books-by-adoption` or `wallet-adopts-later-links`, the answer is now a needless `stopped`,
and no longer a false one, so their stories expect W3 to break. `wallet::thieves` shows both bugs on real processes, through HTTP, `pay`, the Rust client and a standby.
