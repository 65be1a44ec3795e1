# What the wallets' simulator allows where a wallet cannot see

The simulator knows each id's true first ending, and a wallet may not. It allows another answer in four cases. In each, two pasts show the wallet the same links and memos.

W2 promises that a final status is true and stays "in every wallet that has its history", and that `stopped` can change. `stopped` says only that the id is not paid from now on.

| The wallet sees | One past | The other | It says | Why that is allowed |
|---|---|---|---|---|
| A gap, and then a payment of the caller's very order | The firm paid late. | The id had ended in the gap, and a thief paid a copy. | `saved` | It is true in both, as the payee has that money. The wallet lacks the id's history. |
| Two memos for one id, one at a former address whose sweep is gone | The address was still in use. | A thief wrote it after the sweep. | `stopped` | It is true in both, and any other status is false in one. |
| An unpaid ending in one book, whose adoptions are gone, and a later payment in another | Two wallets used the id, and were then joined. | One wallet changed its book, and a thief paid. | `stopped`, or `saved` for the very order | As for the two above. |
| A book that has adopted some memos, and then ends an id. The wallet lists only some accounts. | A service adopted all there were. | A thief came before the first start, and left out the account where the id had ended. | That ending | The promises assume that no thief has the key by then. |

For the first, we weighed `stopped` in both pasts. That contradicts a wallet with history just as much, and would do so for every late payment of an honest firm.

Each excuse goes by what the simulator really denied that journal, and not by what the wallet claims. We narrowed the first: the report must have the order's own output, and that journal must have had the order. We narrowed the second to gaps in memos.
The last two are new. Only a few of 800,000 seeds failed for either. The fourth is wider than that: it applies in about one seed of 1,000, and nothing more is then checked of that id at that journal.

`behind_a_gap_only_the_very_order_makes_a_payment_saved_whoever_has_signed_it` builds both pasts of the first case.
