# A paid id reads `cancelled` after two books are joined

**Fixed in 0.10.0.** [A later rule](endings-that-a-wallet-could-have-written.md) has replaced this fix, and ended most of its cost.

**Found by** the lead, a model, in the last sweep of the wallets' simulator, after the product was frozen. It has not been shown on real processes.

**How it showed.** The accounts had two books, some history was gone, and a thief had keys. An id was paid in snapshot 22, and told as `saved`. Snapshot 23 ended it again, as `cancelled`. After the books were joined and a wallet had read them anew, it gave that second ending, which breaks W2.

In a second world, a thief had adopted and ended ids, and the head had settled. A command that did not list its book was asked with a date, and said that a paid id had failed for lack of money.

**Cause.** In both worlds the wallet held the older payment. It dated that by its adoption, as it must for what may be a stranger's, so the thief's ending came first. [Rival endings](../decisions/endings-behind-a-gap.md) have no total order.

**Fix.** No unpaid ending is told beside an older payment that is not disowned (`is_older_payment` in `rivals.rs`). The id reads `stopped`, and names the payment. The very order is `saved` if the payment is in a book or at an address that the wallet lists. An ending that the journal has told before stays.

| Whose payments count | Verdict |
|---|---|
| Only the firm's sources | It leaves the second seed, where a command knows of no other account. |
| Those, and all at a wallet that does not list its book | Both seeds pass. But a command that lists the book's own account still called an id `cancelled` that a joined account had paid. No seed had shown that, and a story does. |
| All that are not disowned | Kept. To that command a joined account and a thief's own book look alike. |

**Cost.** A thief with the book's key can pay under an id in a book of its own, wait until the firm cancels that id, and adopt its book. New journals then say `stopped` for `cancelled`, until that adoption is disowned.
0.9.0 got that right, and an earlier model tester's reproduction showed the step back. It was first written into the limits of the promises, and is now a known issue, with `a_cancellation_stays_when_a_thief_adopts_its_own_older_payment`.

We tried counting a stranger's payment only at a command, or at a service that does not list its book. A service whose file lacks the joined account then called a paid id `cancelled`, and its caller would pay again. So the safer answer stays.
One lead is untried. In a true join the account's owner binds it to the book by a `Rekey`, which a mere adoption lacks. That tells the two apart unless a thief can bind its own account too.

**The simulator** excuses such a `stopped` only if the payer's account is not in that wallet's file, the unpaid link lies between the payment and its adoption, and the link's book had been begun before that adoption.
Our first excuse lacked the last two conditions, and the mutant `wallet-believes-an-early-stop` went unnoticed under it.

**Mutants.** With this rule, `wallet-orders-books-by-adoption` and `wallet-misses-a-completion` no longer give a false ending, but a needless `stopped`. Their stories sent the very order, which is `saved` either way. They now only look, and notice the loss as one of W3.

**Tests.** Seeds 72053064 and 72102924 showed it, and no longer do without the rule, as any change to the engine changes a seed's world. `no_cancellation_is_told_beside_an_older_payment_in_a_book_that_was_joined_later` is the story.
