# Low fuel refused an order to close

**Found by** a model tester, who compared the docs with each other.

**How it showed.** The promises say that orders are never held back. A node whose fuel could not pay for the exit answered 409, and went on signing.

**Cause.** The refusal kept an operator from being told of a close that nobody would send. It also threw the order away.

**Fix.** The node takes and logs the order, and its guard sends the close once the key can pay. The answer, the status and the command say how much is lacking. We first changed the promise instead, which was no fix.

That broke the other promise, that the command `close` does nothing if the fuel cannot pay. Both hold now: the node never refuses an order for fuel, and the command gives none unless it has `--despite-low-fuel`.

**Cost.** An order with too little fuel now stops the member from signing, for good.

**Tests.** `an_order_with_no_fuel_is_kept_across_a_restart_and_carried_out_once_it_has_some`.
