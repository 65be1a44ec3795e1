# A lone node's close promised too much

**Found by** reading, as a model followed up a known limit of [the stay](../decisions/the-stay.md). It was never in a release.

**Cause.** A group's node with no leader takes a close by itself, and answers 202. That said that all are paid after the window, unless a restart or a lost disk undoes the order.
But its two mates may hold an order to stay. They then sign and go on, and their log replaces the node's. So the close came to nothing, with neither a restart by the operator nor a lost disk.

| Option | Cost |
|---|---|
| The node hands its close to the next leader | The operator may have ordered the stay afterwards, at the mates, and got 200. No log or clock orders the two, so the close could end a head against the later order. |
| Refuse a close with no leader | A group's last node could not leave. It also cannot know whether a stay was ordered while it was cut off. |
| **Say so in the answer** | The operator gives the order again at another node. If none runs, none signs a stay. |

**Test.** `a_close_that_is_not_durable_says_that_a_groups_other_nodes_may_stay`.
