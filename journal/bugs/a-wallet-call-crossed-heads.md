# One call had an order paid, and returned `failed`

**Found by** a model tester, reading the clients, and shown on real processes in both languages.

**How it showed.** A head had ended. One wallet had moved to the next head, and its partner had not. A withdrawal was `saved` at the first, and not yet final. The client went on to the partner, and returned its `failed`.

**Cause.** The fix that made the clients leave a wallet that cannot pay took any wallet's word. A report did not name its head, and the clients named none.

**Fix.** A report has `head`. A call names the first head that it hears in every later request, and passes over a wallet in another. That also stops a resend being paid again by a wallet that moves during the call.
A first reply may be lost, and a second call starts afresh. So before a call says that an id is unpaid, it asks the other URL, and raises if that is in another head.

A second model tester killed the paying wallet during the first request. The client took its silence for agreement, and said `failed` again. `head_settled` now needs every URL's own word, unless the caller names the head.
The refusal of another head also has `head`, so that a client can tell it from an id with other details, and goes on trying the wallet that is restarting.

| Weighed | Verdict |
|---|---|
| One head for the client's whole life | Programs that run on through a change of head would stop. It is there as the setting `head` |
| Asking every URL for its head before each order | A frozen partner would delay every payment |
| Never letting `failed` replace `saved` | It mends the script, and not a `pending` order that is saved later |

**Left.** A caller that names no head, and resends an id after all the wallets that it reaches have moved, is [paying in another head](what-a-payer-cannot-know.md).

**Cost.** Two more requests for a call that ends unpaid, which waits 2 s for a frozen partner. With a dead partner, `head_settled` is an error until the caller sets `head` or drops that URL.

**Tests.** `an_order_stays_in_the_head_that_first_reported_on_it`, `an_id_is_not_called_unpaid_while_the_partner_is_in_another_head`, `nor_is_it_after_a_settlement_while_the_partner_is_silent` and `a_url_in_another_head_is_passed_over`, in both clients.

**`insufficient_funds` with a silent partner.** It is still believed, though that partner may have paid in another head. A dead partner in the same head looks the same, and is the plain case of a failover:
with the rule for `head_settled`, no call could then fail or be cancelled. The report is true of the head that it names, and the setting `head` rules the case out.
