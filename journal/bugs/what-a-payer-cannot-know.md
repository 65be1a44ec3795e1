# What a payer cannot know

**Found by** reading the docs' own limits. In each case two situations give the payer the same inputs, and the right answers differ, so no code can get both right.
`tests/processes/wallet/known_issues.rs` shows all three.

| What happens | The situation that looks the same | What was weighed |
|---|---|---|
| An id is paid again from another key, account or head, with another journal, and with no sweep between them. | Two firms that both have an `invoice-7`. The second must be paid. | Every round is read now, so all the head's memos are at hand. But refusing an id that anyone has used lets a stranger block any id. Refusing those of the same owner is no better: anyone can make an address of any owner. Another head's history is not there at all. |
| History is gone, the wallet never saw the id, and the resend has a newer `created_at`. | A new order with that date. | The id's only record was its memo. Keeping a digest of all ids in an unspent entry would need a proof of absence for each payment, from data that is also gone. |
| A payment to a plain address is saved in a head where the payee has no node. | A first payment to a new customer who holds their own key. | Refusing owners that are not members, or that the head has not seen, refuses that customer. Refusing all plain addresses stops every stored payee and every client of 0.6.0, and a payer would just convert them. The money is not lost: it is the payee's at the head's end, and they can spend it through any member. |

What does help is already done: one `--journal` for all keys and heads, `former`, a `created_at` that is kept, and addresses that name their head, which every command prints.
`docs/concepts/promises.md` now says that a command keeps an id from other accounts only through its journal.
