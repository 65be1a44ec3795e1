# Replacing a pair's own token cancelled a customer's orders

**Found by** a model tester, on real processes. A customer's withdrawals were handed over, and the token that the two wallets use for each other was replaced. All were cancelled, although the customer's token was good.

**Cause.** The partner's token stands behind what it hands over, so that nobody can pose as a customer. The wallet asked its partner to bear that out only once the token was gone, which is just when the question fails. The customer's own resend counted for nothing.

**Fix.** It asks right after the hand-over, and at each start and reload. A resend by the customer also ends the need for the partner's token.

**Cost.** One request for every 500 customers' orders that are handed over.

**Test.** `an_order_that_its_customer_has_sent_here_too_outlasts_the_token_that_handed_it_over`, whose mutant fails.

**It asked only once.** Another tester cut the two apart for the seconds of the hand-over. The question failed and was forgotten, and a later change of the token cancelled 752 orders. The wallet now asks until its partner has answered, as `a_wallet_asks_again_whether_an_order_is_a_customers_if_its_partner_did_not_answer` shows.
If the partner never answers again, the order stands on its token until the customer resends it.
