# A standby trusts a token that its partner has dropped

**Open.** No fix has been built.

**Found by** a model tester, reading the code. The test then showed it on real processes. Both wallets have an order, and it is sent again to the one that pays, with a token that only that one lists. All the order's tokens are taken out, and that wallet dies before its cancellation is saved. The standby pays the order.

**Cause.** A standby asks with which tokens its partner has each order. It stores one that its own file lacks with `judged_by: None`, which always counts as good. Later answers only add tokens.

**Options, none of them tried.**

- Drop such a token once the partner no longer names it. But the answer does not tell a removed token from one that the partner has forgotten, as after a restore of its journal, so a good order could be cancelled. The partner would have to name the tokens that it has dropped, and `Sender::join` keep them dropped. This looks best. It does not help if the partner dies before the standby asks again.
- Trust no token that the wallet's own file lacks. That brings back [the cancelling of a resent order](a-standby-went-by-an-old-token.md), while a new token is in only one file.

**A lead.** `to_hand_over` names such a token too, and the partner then judges it by the standby's token if it has no listed copy. So a hand-over may carry the trust back.

**Meanwhile,** list each token in both files, and take it out of both.

**Test.** `a_standby_pays_no_order_of_a_token_that_has_left_its_partners_file`, which is expected to fail. It leaves the standby 2 s to ask again.
