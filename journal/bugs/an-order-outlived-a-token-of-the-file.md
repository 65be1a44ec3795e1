# A pending order was paid after its token was taken out of the file

**Found by** a model tester, on real processes. A token ordered 900 with a date a few seconds ahead, and was removed. The order was paid 10 s later.

**Cause.** Only customers' orders kept their token.

**Fix.** Each order keeps the hash of the file's token that last sent it. Before it signs, the engine cancels an order whose token may not pay from its address. It checks at a start, after a reload, and when it takes an order, since a request can wait past a reload. It asks the server's own table of tokens: with a copy, a new token's first order could come before the news of that token.

A resend with another token takes the order over, so replacing a token cancels nothing that is still wanted. A hand-over names the token, and the partner uses it if it lists it too. That [was not enough for a pair](a-standby-went-by-an-old-token.md).

Limiting this to tokens with `accounts` was rejected, as a stolen token with no limits is the worse case.

**Cost.** 33 bytes for each order in the journal. Orders that 0.8.0 stored have no token, and go on. A payment that is already signed can still be saved first.

**Tests.** `an_order_ends_with_a_limited_token_of_the_file`, `a_reload_ends_an_order_that_a_partner_has_handed_over`.

**A lead that is no bug.** Half-sent WebSocket frames are not charged to a token's buffers. A node has at most `limits.streams` of them, each of at most one message of 1 MiB and one piece of it, and a token that has more than its share of streams loses them to others. The wallet serves no WebSocket. This is from reading only.
