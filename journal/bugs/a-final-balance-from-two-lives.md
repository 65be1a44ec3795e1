# A final balance came from two lives

**Found by** a model tester, in a random run with honest members. A stay paid a firm 1000, of which 100 were reserved. Its wallet then gave the balance 100, and its status 0.

**Cause.** The wallet had turned to a stayer. It took the returned offers only from a node that ends on the firm's last snapshot, and the balance from any.

**Fix.** Once the firm is paid out, a balance counts only if it is of that snapshot. The engine's own figure is no longer shown then, as it may rest on a stayer's listing.

**Cost.** With no node of the firm's own, `/v1/balances` is `not_ready`, and the status keeps the last figure that it had.

**Test.** `a_left_out_firms_wallet_takes_no_balance_from_the_stayers_life`.
