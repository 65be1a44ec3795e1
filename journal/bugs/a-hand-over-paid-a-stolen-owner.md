# A pair's hand-over paid rescued money to a stolen owner key

**Found by** a model tester, on real processes, by the documented steps for a stolen owner key. 44 pending withdrawals were paid from the new address to the old owner.

**Cause.** Only the wallet that held such an order cancelled it, once it had caught up. Its hand-over came first, and named only the account and the payee.

**Fix.** A hand-over names the address of a withdrawal to the owner, or of an offer, and the partner cancels what is void at its own. A wallet that already lists the new address hands over a cancellation.

**Cost.** A partner on 0.8.0 refuses those orders, which then wait for its upgrade. A wallet on 0.8.0 names no address, so upgrade both before changing an owner.

**Test.** `a_withdrawal_to_the_old_owner_is_cancelled_when_it_is_handed_over` covers the receiving side.
