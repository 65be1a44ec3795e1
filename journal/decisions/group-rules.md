# Rules that Raft does not have

Raft assumes that a disk keeps what was synced, and that only the log matters. A group can assume neither. The rules for starting, pairs and greeting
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

By itself this makes a node that restarts while another is gone wait for the operator. [Pairs](#a-restart-while-a-machine-is-dead) mend that.

The model calls the product's own function. The tests explore about a million states for three terms and one start, and as many for
two and two. Three terms and two starts took 25,409,152 states and 137 s, in an earlier form of the model.

We were wrong three times:

- The first property said that every leader holds every committed entry. A deposed leader need not hold those of later terms.
- We thought that the leader's forgetting a restarted node's acknowledgements was needed for safety. The rule about logs seems
  to cover it. It stays, as it is cheap, and only a unit test guards it.
- A node kept its floor after it had joined a leader. The best log at its start can be one that is later cut off, and then
  no candidate could pass. The floor now ends when the node has a leader's log.

## A restart while a machine is dead

A dead machine may take days to replace, and a restart of a second one then stopped the head. The simulator met it too, as a stalled head that never closed.

| Option | Result |
|---|---|
| A record of its own for each two nodes | Dropped on paper. A node that starts through one mate keeps a stale record about the other, and two counters have no order. |
| **Steps in the group's log: forming, formed, ending, none** | Holds. Positions already order logs, and a commit without the third already means both syncs. |
| Formed without waiting for both syncs; ended without; one answer at any step; the third still counted | The model finds a counter-example to each. |
| One answer if either log shows a pair | A counter-example, which needs two starts. |

The model has every step, any old disk, and entries that a later leader replaced. It takes 735,716 states for two terms and one start,
10,048,849 for two starts, and 14,392,498 for three terms. Only the small one runs by default.

- **A node still follows the third, if that leads in a later term.** Otherwise a leader that was cut off just as it began a pair would never rejoin.
- **Both must have lost the third.** With one bad link, a pair would only take away the third's power to stand in.
- **We thought that a node must heed the pair in the best log that it has heard of, for safety.** The model needs only the floor. The rule stays for progress:
  a leader that ends a pair and crashes before its own sync must be able to vote for the third.

What remains: if a second node goes down before the pair has formed, or one of a pair is lost for good, the operator must retire a node.
No rule could do without that, as the node that is left cannot know what the two others did. A retired partner that runs again, beside a node
whose disk is from before the retirement, cannot be told from a true pair [but by peers](../bugs/retired-node-made-a-second-group.md). The model has no retirements.

Two such nodes [still close a stalled head](../bugs/two-nodes-close-without-a-leader.md). Before they did, the simulator's operator retired a node if another was down, had yet to rejoin, or was restarted in the instant that it went. Only 40 of 10,000 seeds
end with a group of two that must close a stalled head. With that ending forced, 1 of 3,026 failed: the operator had not repeated a retirement that was refused.

## Slack, watchtowers and twins

A follower with 20 s syncs found nothing wrong with itself, so the group claimed slack. Each node now reports the newest certified round in its state
and on its disk. One that lacks what another had 1.5 s ago trails. Timing a node's own syncs would have missed a slow link and slow execution.

Each process names itself in its greeting. A restart never brings an earlier name back, so one that returns shows two nodes under one name.
A twin that nobody dials, and that dials nobody, gets no link, never starts, and goes unreported.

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

## Rules that had no mutant

We went through the rules in `docs/operate/groups.md` and the library's departures, and found six without one.

| Rule | Mutant | Without it |
|---|---|---|
| Time-outs forget earlier elections | `double-with-unrest` | After three hand-overs, a frozen leader costs more than the 300 ms that the story allows. |
| A vote, and a request for one, wait for the disk | `elect-before-sync`, `stand-before-sync` | The model finds two leaders in one term, for each. |
| A leader confirms its term before it stands above another | `outrank-unconfirmed` | A deposed leader takes its successor's term for a forgotten one, and says so. |
| A starting node's vote counts as cast | `vote-again-after-a-start` | It elects a candidate in a term in which it may have voted. |
| A `Hello` waits for the disk | `hello-before-sync` | It names nodes that a restart could forget. A unit test sees only the early message. |
| One hand-over for a peer in a stall | `hand-over-for-ever` | A peer that answers only followers keeps the group changing leaders. |

**The rule for starting nearly covers the votes' syncs.** A voter that forgets its term hears it again from the candidate, and the other way round. So the model, which restarted one node
at a time, could not miss them. It takes a blackout in which one of the two also loses its disk. The model now has that event, and passes it in 56,075 states.

**The confirmation is no safety rule.** A successor speaks only once its first entry is on two nodes, and a leader that has not heard of it is the third. Both others refuse that log in any term.
Under the mutant the story's successor keeps its office and its term, and every promise holds. The rule only spares the operator a false notice, and the test counts those.
