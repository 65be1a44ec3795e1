# A token came back, and an ending did not last

**Found by** reading, and then shown on real processes. Both were answers that rested on one wallet's disk, or on nothing.

## A customer's token that was taken away

It paid again at a standby that had been down at the time, once the first wallet had died. It also paid again after a backup was restored.

| Option | Why not |
|---|---|
| Answer only once the partner has the change. | It does nothing for a backup, and no token could be replaced while the partner is down. |
| Take tokens only after meeting the partner. | Customers are locked out in the very case that a standby is for, and a partition still lets the token through. |
| Drop all tokens after a restore. | A wallet cannot tell a restore from a restart. |
| Number each sub-account's tokens, with a link for each. | It would also cover a token that the wallet never saw. But a million tokens would be a million links, and none could be made in a stall. |
| **Cancel an id that is named after the token's hash.** | Chosen. The book already outlasts journals, partners and heads, and it needs no new kind of link. |

It costs one link for each token that is taken away, and one look-up for each request of a customer, which was not timed. A standby no longer serves customers' reads.
One case stays open: a wallet that never saw a token cannot name it, so the token works at its maker until the two meet. A head that has settled records nothing either.

## `head_settled` for an id that nobody had ordered

After the settlement, a `GET` of any unknown id said `failed`, which is final. It recorded nothing, so the next head paid that id.
Recording it would let a token that only reads use up ids. So the service now says `not_found`, as it does before the settlement.

An ending that only another wallet's journal has is still lost, as `init --after` takes one journal. Taking several would mend that, but not for a journal that is lost.

[A later entry](what-only-a-journal-knew.md) replaces the first rule, and takes up the open cases.

## A body that was held back

A token was checked only when a request's headers came, and the body may follow up to 10 s later. So a thief who kept such requests open could choose and place an order after its token had been taken away.
Reading found it, and `an_order_whose_body_is_held_back_does_not_outlast_its_token` got a 200.

**A token must still be good when the whole request has come.** Nodes and wallets check it again at the body's end. A wallet also reads a customer's body before its book, because another wallet can take a token away too.
