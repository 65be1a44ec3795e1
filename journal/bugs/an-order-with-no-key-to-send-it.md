# A node that lacked its new keys took an order to close

**Found by** a model, reading the code. The simulator then showed it.

**How it showed.** After a change of keys, a node was started with only the old ones. It accepted a close, and sent nothing.

**Cause.** An order was refused only at a firm that had left or had yet to join. The ledger takes no close from a replaced key either.

**Fix.** It refuses, and says to name the keys, or to run `exit` with the funds key. It does so only on a recent view in which the head is open and has turned, as until then the old key closes.

**Cost.** None.

**Test.** `a_node_that_lacks_its_new_keys_refuses_to_close_and_can_once_it_has_them`, with the mutant `take-orders-without-keys`.
