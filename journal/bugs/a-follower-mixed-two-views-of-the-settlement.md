# A follower mixed two views of the settlement

Found by model testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A follower with no ledger listed a returned offer as open. Its final statement lacked the `returned` line, and verified | The offers and the period's end came from the leader, and whether the head had settled from the follower | Both ask for the horizon, which the leader answers |
| A follower with a full disk said `settled` with `saved: 37`, where the head had settled on 335. An archive and `close --wait` took that for the settlement | It gives up catching up, and `saved` stayed its own | With `settled`, `saved` is the ledger's snapshot |

**Cost.** A page of offers that is not empty takes one more call inside the node.

**Tests.** `returned_offers` in `server`, and `group_orders::a_node_whose_disk_has_failed_names_the_snapshot_that_the_head_settled_on`.
