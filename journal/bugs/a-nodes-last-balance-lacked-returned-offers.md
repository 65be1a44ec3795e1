# A node's last balance lacked returned offers

**Found by** the developers. After a settlement, the wallet and the statement counted an address's open offers, which the ledger gives back. The node's balance did not.

**Cause.** A node's balance is that of the final snapshot, and no round shows the return.

**Fix.** The reply has `returned` once the head has settled, and `headwater balance` adds it. Each balance read now also asks the member whether it has settled.

**We did not add it to `amount`.** A wallet of 0.8.0, and any program that follows its docs, adds the returned offers itself, and would then count them twice.

**Test.** `after_the_settlement_a_nodes_balance_is_that_of_the_statement`. Its failing form asked for the sum in `amount`, and it now asks for both parts.
