# A leader that was cut off twice in an idle head handed over only once

**Found by** a model tester, on real processes. The second time the leader stayed, and closed the head at the stall limit.

**Cause.** A node handed over for a peer once for each certified round, so that a peer that answers only followers could not put off a close
for ever. In an idle head no round comes.

**Fix.** Elections no longer restart the countdown, so that limit is needed only against churn.

| While | A hand-over for a peer |
|---|---|
| Work waits | Goes to each node once. The turns are in the log with the countdown, and end with it. |
| No work waits | Comes after 1 s, then 2, and up to 32, at each node. The waiting work may be a peer's, which a cut-off leader cannot see. |

If every peer answers pings and the head still stalls, the fault may be the leader's machine in some way that it cannot see. So each other node
leads for an eighth of the stall limit before the close. Those turns come before the limit, and delay nothing.

A tester then showed that a last turn could go to a follower with no path to the peer. All turns were then used up, so it kept the lead, and closed a
head whose stall had ended. Now only a node that reaches every peer gets one. As a path can break meanwhile, the two kinds of turn are counted
apart, so a node may have two in one stall. `no_last_turn_goes_to_a_node_that_lacks_a_path` shows it.

We first logged the turn in the poll after the hand-over. No entry follows the word to take over, so the heir never got it, and two nodes
passed the lead back and forth.

A leader with a slow disk no longer hands over to a follower that lacks a path to a peer, and a slow follower may take a turn.

**Tests.** `group_paths.rs` in the simulator, with a mutant for the old limit and one for the last turns.
