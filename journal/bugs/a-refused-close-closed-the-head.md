# A group refused a close with "nothing was done", and then closed

Found by a model tester, on real processes. A cut of 3 s at one follower was enough.

**Cause.** The order went to the leader. After 2.5 s the node asked its own member too, which refused for want of a mate. The first copy was still in a socket, or proposed in the log. [Other orders](orders-at-a-deposed-leader.md) already counted their copies.

**Fix.** Closes count theirs. Such a refusal is now `not_ready`, says that the head may still close, and names the snapshot for an order that this node would take.
The client had the same slip with several URLs. A refusal of a close or an end now names a node that may still have the order. It keeps its code, or one frozen node would hide `confirmation_needed` for good.

The first copy cannot be called back, as the leader may have committed it. A deadline in it would rest on clocks.

**Cost.** A program may get `not_ready` first, and `confirmation_needed` on its next try.

**Tests.** `a_close_that_a_leader_may_still_carry_out_is_not_called_undone`, with a mutant, and `one_nodes_refusal_of_a_close_does_not_speak_for_a_node_that_is_in_doubt`, which was written with the fix.
