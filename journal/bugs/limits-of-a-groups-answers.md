# Four limits of a group's answers

**Found by** a model that read the docs for what they admit. One could be mended. The three others give no wrong answer, and lose nothing.

| Limit | Outcome |
|---|---|
| Under a backlog, a transfer's 2.5 s deadline moved for as long as the leader answered others | **Fixed.** It moves by 30 s at most, and so does a read's. `no_backlog_keeps_a_transfer_waiting_for_ever` fails without the bound. |
| `pending` ends as `unknown` at a node that has had no leader for 30 s | No fix exists. The two others may have saved it, or may be dead, and the node cannot tell which. It can only stay silent, or send the client to another node. Asking a peer could show `saved`, but no rejection, and nothing when the node is cut off from all. Two such nodes now [close](two-nodes-close-without-a-leader.md), and then give the verdict. |
| The same after a lost file of skipped transfers | No fix exists for a lone node. An id alone does not say which inputs a transfer had, and no peer keeps a skipped one's bytes. Sending the same bytes again gets the verdict. In a group, a node copies such files from its mates on each new link. |
| A node with no seat refuses, and passes nothing on | It must. A new node may take a seat only because its mates will never again listen to the old one, and they cannot tell a new node from a slip in a file. The refusal is true, and clients move on. |
