# Allowances that hid faults

The bugs that this entry calls open [have since been fixed](an-ending-that-may-not-be-the-first.md), and their allowances are gone.

**The problem.** One loss was known: an order that was told `head_settled` could be paid in the next head. And the wallets' simulator had five allowances that were wider than the promises, so more could be hiding.

## Orders with no date

[The next head cannot tell](what-only-a-journal-knew.md#what-cannot-be-mended) such an order from a new one, so one of the two heads must refuse it.

**The rule.** An id fails in a settled head unless it was created after the settlement, and is paid in the next head only if it was.

| Option | Verdict |
|---|---|
| The old head refuses, and never says `head_settled` to it. | It breaks no caller in the next head. But a pending id would never end if no head follows, and it does nothing about what wallets of 0.7.0 have said. |
| A `to` that names the new head counts as a date. | Wrong. A caller who looks its payee up again sends the old order with the new address. |
| A flag by which the operator says that `wallet init` got every journal. | That is the old assumption with a switch, and a restored backup makes it false unseen. |
| **The next head refuses it, with 410 `pruned`.** | Chosen. Callers of 0.7.0 know that code and `created_at` already, and `--after` is new, so nothing that worked stops. |

The mark on a journal that was handed on could go. So could the guess that a head had settled when it was adopted: the list of archives now has the time, so all wallets draw the same line.

## The allowances

The simulator now notes, for each journal, what members really denied it. That shrinks when a run has caught up, and grows back if a power cut loses the rows. Each journal also remembers what it has told.

| Was excused | Is excused now |
|---|---|
| Any doubt, at every wallet, once any history had gone. | A doubt up to the time of a gap that this journal was shown. |
| A thief's ending, and a changed ending, in the same case. | No unpaid ending of a thief's. A thief's payment only at a journal that was denied the first ending or the sweep. A journal may change `stopped`, and a thief's payment to the firm's own. It is also excused [two open bugs](#two-bugs-that-i-had-called-limits). |
| Any payment after `stopped`, if a replaced key had signed one. | That very transfer. |
| `stopped` everywhere, once a command had said it. | Nothing. A link that stops an id needs a doubt at the wallet that signs it, and other wallets may say `stopped` only if that link came first. |
| A thief who links a failed id first in the next head. | The thief's payment in a look, and its ending for a request that nothing dates. Both are [open bugs](#two-bugs-that-i-had-called-limits), and neither is excused at a journal that told the failure in the head before. |
| Endless doubt, if members could feign gaps. | Only while the wallet has been shown no adoption of the source that it cannot read. |

## What they had hidden

The first 5,919 seeds had 60 failures. About half were a look at a thief's payment, which the check did not excuse yet.

| Fault | The rule now |
|---|---|
| **A thief adopted a book of its own, and went on ending ids there after the key had changed.** A new journal then called a paid id cancelled. One seed in 6,000 showed the milder form, a needless `stopped`, and a story shows this one. | An adoption takes in no link from a later snapshot. |
| While history that had turned up was being read, the doubt was lifted too early. A thief's cancellation of a paid id was told. Reading the code found this. | An ending that was in doubt waits until all is read. |
| `head_settled` became `stopped` if the next head lost history, even at the journal that had said it. | The new journal keeps which ids have surely failed. |
| A thief's link, or a doubting wallet's `stopped`, replaced `head_settled`. | A date from before the settlement comes before every link of this head. |
| A command said `head_settled` to an order from after the settlement, which a service sends on. | One rule for both. |
| `stopped` in a settled head stayed after history had turned up. | It is kept as `head_settled` with a doubt, like any other ending. |
| A take-over during the start made a wallet skip asking for its gaps. | A gap stays on the list until it has been asked for. |
| A wallet that was barred for a former address stayed so until a restart, although the book had since adopted that address. | It weighs such a bar again after each adoption. |
| A thief was first to adopt memos whose history was gone, so the wallet did not spend the old entries. An older wallet's payment was then saved after `stopped`. | Each journal that lacks some of an account's memos spends its entries once. |
| A disowned link still set the time of a doubt, if another link adopted the same thing. | The earliest link that counts sets it. |
| **A thief was first to adopt the firm's own memos, and the operator disowned that link.** A gap in those memos then counted no more, so an id that they had paid could be paid again. One seed in 190,000 found it (5,062,487), and two stories guard it. | A wallet adopts again what only disowned links adopt, and a gap in its own accounts' memos always counts. |

I tried three ways to let a cancellation that turns up later replace a thief's payment that was read behind a gap: by turn, by a mark on the payment, and by reading the memos again.
Each would also hide a real payment of an order that was sent again with a newer date, or of two books that are joined. So the payment stays, and that is an open bug.

Five of my own checks seemed to ask too much, in 15 of some 900,000 seeds. An older wallet's payment names no id once its earmark is gone. A thief's payment may give way to the firm's own.
A thief's payment can be read just before the gap is asked for again. And the payment that a link was to stop can overtake it.
Last, where a thief's payment hides a cancellation of the head before, the resend reads `head_settled`. That check was right, and I was wrong to loosen it.

The simulator now also trades and withdraws in bulk. The last sweep, of 100,000 seeds in five runs from 9,000,000 to 9,400,000, failed only by that last check.
Three earlier sweeps of 130,000 to 200,000 seeds each found a fault of the engine in a single seed, so longer sweeps may well find more.

## Two bugs that I had called limits

A second reader found that two rows which I had added to the limits only weakened W2, and that the simulator excused more than even they said. Both rows are now known issues.

**Fixed: a journal took back `head_settled`.** If a thief paid under the id in the next head, a resend still failed. But a look, a waiting caller and the list got `saved`.
The journal that is handed on now keeps the failed order, and shows no payment but one of that very order. That exception is for a caller who gave another wallet a newer date, as the payee then has the money.
My first try mended only looks. An older story then failed by the answer to a waiting caller, which the allowance had hidden. A statement still shows what the thief took.

| Still open | Why it is not fixed | What the simulator excuses |
|---|---|---|
| A wallet that lacks an id's first ending, or the sweep away from a former address, calls a thief's later payment `saved`. For an unpaid id that stays after history turns up, although a new journal is right. | A record does not name its book, so the case looks like two joined books, where the payment must stand. A wrong rule would call a real payment cancelled. Records need their book first. | A thief's payment while the gap lasts. After that, only for an unpaid id, at a journal that read it behind the gap. There the ending may also read `head_settled`, if the order is from before the settlement. |
| Where another journal told `head_settled`, a look shows the thief's payment, even after this journal has failed a resend. A request with no date gets any ending of the thief's. | No book has the failure. This journal could at least remember the resend, and does not yet. | Those answers, unless the journal that told the failure was handed on. |

Three stories showed both. They now pass, in `wallets::tests::firsts`.
The first allowance had also covered paid ids after history had turned up, and `head_settled` for an order of any date. Without that, the first 1,000 seeds and those that once failed still pass. No longer sweep has run since.

## Stories that are told again

A fresh wallet cancels while an informed one gets the order. Strangers sweep while a service or a standby runs, also at an idle former address and with their history gone. A thief sweeps under a running wallet.
Every story of a feed samples it 10,000 times while the wallet catches up. None of these found a fault.

One has a new ending. In 0.7.0, disowning a sweep back freed an id that was cancelled after it. `disowned` is a setting of one wallet, so another would then call a paid id cancelled. The id now stays cancelled, and the story demands that.
