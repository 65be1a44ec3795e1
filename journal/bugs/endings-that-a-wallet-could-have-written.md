# Endings that a wallet could have written

**Fixed in 0.10.0,** with [a later rule](../decisions/two-endings-and-no-status.md) for the case that this one left. Five seeds of the wallets' simulator failed, and [an earlier fix](a-paid-id-reads-cancelled-after-a-join.md) had let a thief turn `cancelled` into `stopped`.
Models found the seeds in sweeps, and a model tester's reproduction showed that step back on real processes. The seeds replay at `b6a8f960`.

## One rule for older endings

| Found by | What happened |
|---|---|
| 310017151 | An id was paid at one account. A thief feigned the book's first adoptions and paid it again, and the true memos were adopted later. A command that did not list the account said `saved` with the thief's transfer. |
| 82032040 | A thief's payment, in a book that never made its first adoptions, made a failed id read `stopped`. |
| The reproduction | A thief paid a cancelled id earlier in a bare book of its own, and adopted that. New journals said `stopped`. |

The old rule asked whether an older ending *paid*, and whether the later one did not. That was too narrow for the first row, and too wide for the others.
The new one, `may_be_firms_first`, asks whether wallets *could have written it and adopted it*. If so, it puts any later ending in doubt. They could not if:

- its book had not made its first adoptions, since no wallet ends an id before those, or
- its book was still open when it was adopted, which the account's record shows. A wallet asks for that record before it goes on.

The rule is also a net under the others. Without the rules of `wallet-orders-doubtful-memos-by-adoption`, `wallet-believes-an-early-adoption` and `wallet-believes-links-before-an-adoption`, a wallet used to give a false final status, and now gives a needless `stopped`.
It goes the other way for `wallet-misses-a-completion`: a book's first adoptions are now evidence, so missing them is a false answer.

That showed at once, in seed 72053064. A command had rested on a thief's adoptions that led in a circle, through the reader's own book. Readers skipped such a link, so the command's book looked unbegun and its payment a thief's. They now note it.

### What a `Rekey` does not show

We had hoped that the owner's `Rekey` would tell a true join from a thief's adoption. But a thief owns its own account, and can close its book into the firm's. Its links and records are then those of an account with another owner that has joined, as after a change of owner key.

| For that thief | Verdict |
|---|---|
| Believe only accounts with one of the wallet's owners | A firm that has changed its owner key would have a paid id read `cancelled` at any command. |
| Have the book's owner sign each join | The joins of earlier releases have no such signature, and a thief can pass for one. No point shows that those are over: 0.9.0's `rekey --book` works in any head, and a thief can write a note that says so. |
| `stopped`, until the adoption is disowned | Kept. It is true in both pasts, and gives the thief nothing new: one adoption that nobody can read already puts all older ids in doubt. |

That stayed a known issue, until [the first row was taken up again](../decisions/two-endings-and-no-status.md). A settled head has no records and closes every book, and memos have no book. So in an earlier head only the first condition helps, and for memos from before version 3 neither does.
The simulator's thief now builds such books in besieged worlds. Its excuse, `may_take_ending_for_firms`, holds only for those, where it used to hold for any payment that a thief had planted.

## Three more holes

| Found by | What happened | Rule |
|---|---|---|
| 82032033 | A standby had seen an account unbound. A command then paid an id in that account's own book, and a thief ended the id in the standby's book, which told that. | Records had only to be as new as the links that were read at the start. Now each link waits for them (`may_miss_a_book`), and that first check is deleted. |
| 82074329 | A command read a thief's link while it lacked nothing. A service took over its journal, and listed an account whose memos were gone. It told the link. | A link's doubt was fixed when it was read. Older gaps in other sources now count whenever they turn up (`has_older_gap`). |
| Reading the code | A thief adopted an open book, which then grew and was joined. A journal that had read all of it took it for adopted, so a wallet that did not list it paid its later ids again. | An adoption covers a book only through its own snapshot. |

## A wrong first try

At first a request waited for the other book's record, and the wallet did not. A pending id whose ending waited was then signed again, and seed 10000741 paid it twice. The wait is now a step of catching up, before anything is signed.

## A check that was wrong

Seed 320008169 said `stopped` beside a thief's payment in a second book, whose first link was gone. The simulator excused that only if the link that was denied was in fact an adoption, which no wallet can know. Any denied link of that book now does.

## What later sweeps found

Most of these holes needed wallets that see the accounts differently. So seeds from 500,000,000 on are *divided*: several accounts and wallets, narrow commands, liars, and a thief who feigns adoptions for longer. A first form of them, in 330,000 seeds, found the last two rows.

| Seed | What happened | Outcome |
|---|---|---|
| 370020460 | A standby held a link back for an old record, and called its id `pending`, as its order log still had the order. | A bug of the new wait. Only a wallet that pays now takes an open id for pending without a look at its book (`wallet-calls-a-held-link-pending`). |
| 350099793 | A journal lost its cache, and with it the last head's date. A liar showed it the book from before that head was adopted, with a thief's feigned adoptions and payment. It said `saved`. | The simulator was wrong, as a real journal has that date in a file of its own. A *new* journal could be fooled like this, if it is made without the last head's journal or archive. It cannot tell that view from a first head, and pays nothing on it. |
| Two divided seeds | `stopped`, beside a thief's book that passed for a joined one. | The known issue. The excuse had taken that book's adoption of its own memos for the firm's. |
| One divided seed | In a settled head, a command failed an id that an older service had paid from another account. A thief had vouched for all memos before any wallet started. | Not changed: [the promises assume](../../docs/concepts/promises.md) no such thief. Barring each command that does not list its book would also bar the honest ones after a settlement. |

**Tests.** In `joins.rs`: `nor_is_a_thiefs_payment_told_as_the_ids_own_there`, `an_ending_stays_when_a_thief_adopts_an_older_one_that_no_wallet_would_have`, `a_payment_stands_although_its_book_had_adopted_the_one_that_it_joins` and `a_book_that_has_grown_since_a_thief_adopted_it_is_adopted_again`.
In `early_links.rs`: `a_standby_does_not_tell_a_thiefs_link_after_an_account_has_begun_a_book_of_its_own` and `a_thiefs_link_is_in_doubt_once_a_book_with_a_gap_is_joined`. Each fails without its rule.
