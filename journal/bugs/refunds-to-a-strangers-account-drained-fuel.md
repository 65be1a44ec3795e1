# Refunds to a stranger's account drained a node's fuel

**Found by** a model tester, with real processes.

**How it showed.** On a crowded ledger, a node paid 990,110 to refund 110 deposits. Their refund address had its funds key as the owner and a stranger's account key, and the stranger took every refund.

**Cause.** A node bids for its own refunds, and told them by the owner alone.

**Fix.** It compares the whole address.

**Cost.** A refund to an account under the firm's key gets the least fee, like any other. The `deposit` command never names one.

**Test.** `a_node_outbids_a_crowd_for_no_refund_that_a_strangers_key_can_spend`.
