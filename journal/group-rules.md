# Rules that Raft does not have

Raft assumes that a disk keeps what was synced, and that only the log matters. A group can assume neither. The rules for starting and greeting
are checked exhaustively with `stateright`, in `crates/group/tests/models`, and each model fails when any part is removed.

## A node that starts

A node cannot tell an old or empty disk from a current one. It may have voted, or acknowledged an entry, and forgotten. With
plain Raft it then votes twice in a term, or elects a node that lacks a committed signature.

| Option | Result |
|---|---|
| Ask one other node | The model loses a committed entry or elects two leaders: that node may not be the one it acted with. |
| **Ask both; vote in no term that any had reached, and for no log behind the best of the three** | Holds. |
| The same without the term, or without the log | The model finds a counter-example to each. |
| Have the operator say when a disk is old | Not built. A restored virtual machine tells nobody. |

The price is that a node which restarts while another is gone waits, until the operator retires the one that is gone.

The model calls the product's own function. The tests explore 856,882 states for three terms and one start, and 839,088 for
two and two. Three terms and two starts took 25,409,152 states and 137 s, on the rule as it was before the last mend below.

We were wrong three times:

- The first property said that every leader holds every committed entry. A deposed leader need not hold those of later terms.
- We thought that the leader's forgetting a restarted node's acknowledgements was needed for safety. The rule about logs seems
  to cover it. It stays, as it is cheap, and only a unit test guards it.
- A node kept its floor after it had joined a leader. The best log at its start can be one that is later cut off, and then
  no candidate could pass. The floor now ends when the node has a leader's log.

## Greeting a peer

A seal leaves with no sync, so a group never commits one. Two leaders could each give a different seal for one round to
different peers, and the head would close. Syncing seals would add a third sync to every round.

So a leader greets a peer only after a majority has confirmed its term, later than the link was made. Peers keep the link with
the highest term, and hand back the seal that they hold. The model has three leaders who never learn that they are deposed, and
two peers that may restart: 503,388 states. Confirming once for all links is not enough, as a restarted peer has forgotten the higher
term and would take the old leader's new link.

## A leader with only a checkpoint

Two disks are empty, and damage has left the third with a checkpoint and no log. A node asks its peers for data only once it leads,
and it leads only once a follower has its log. The checker left a group without a leader in 2 of 6 such runs.

| Option | Result |
|---|---|
| Such a node ranks as empty, and never stands | What we had. The two others fetched its checkpoint, which the ledger's certificate named, and then none of the three stood. |
| Let it stand, and change nothing else | Fails when no certificate at hand names the checkpoint: the others cannot verify it. |
| Followers fetch from peers | Not built. It needs a second kind of link to peers, with limits of its own, for this one case. |
| **Any node fetches from its group the checkpoint that the winner names** | The group gets a leader in all 18 scripted cases. |

Nodes of a group do not lie, and write a checkpoint only for a certified round. The winner would sign on top of that state anyway.
Pieces are still checked against the digest, so damage does not spread.
