# One customer's token took the wallet's memory, or held up its webhook

**Found by** a model tester, on real processes. 150 resends of one batch took 3.2 GB. Reads on 2,000 connections delayed each post by 7.5 s.

**Cause.** A request gave back its share of buffers once its body was read. All reads at members stood in one queue.

**Fix.** A request holds room for its body and its orders until it is answered, in a pool that tokens share fairly. A batch is no longer parsed past its limit. A limited token gets an eighth of the turns at members and at the engine, and the webhook has its own. Keeping the share of buffers was not enough, as an order takes fourteen times the memory of its text.

**Cost.** Past 131,072 waiting orders, the token with the most gets `busy`.

**Test.** `a_customers_waiting_batches_get_only_its_share_of_room`, `no_customer_takes_every_turn_and_no_crowd_takes_the_webhooks`.
