# One call had an order paid, and returned `failed`

**Found by** a model tester, reading the clients, and shown on real processes in both languages.

**How it showed.** A head had ended. One wallet had moved to the next head, and its partner had not. A withdrawal was `saved` at the first, and not yet final. The client went on to the partner, and returned its `failed`.

**Cause.** The fix that made the clients leave a wallet that cannot pay took any wallet's word. A report did not name its head, and the clients named none.

**Fix.** A report has `head`. A call names the first head that it hears in every later request, and passes over a wallet in another. That also stops a resend being paid again by a wallet that moves during the call.
A first reply may be lost, and a second call starts afresh. So before a call says that an id is unpaid, it asks the other URL, and raises if that is in another head.

| Weighed | Verdict |
|---|---|
| One head for the client's whole life | Programs that run on through a change of head would stop. It is there as the setting `head` |
| Asking every URL for its head before each order | A frozen partner would delay every payment |
| Never letting `failed` replace `saved` | It mends the script, and not a `pending` order that is saved later |

**Left.** A caller that names no head, and resends an id after all the wallets that it reaches have moved, is [paying in another head](what-a-payer-cannot-know.md).

**Cost.** One more request for a call that ends unpaid, which waits 2 s for a frozen partner.

**Tests.** `an_order_stays_in_the_head_that_first_reported_on_it` and `an_id_is_not_called_unpaid_while_the_partner_is_in_another_head`, in both clients.
