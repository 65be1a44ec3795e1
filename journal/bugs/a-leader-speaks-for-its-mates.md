# A leader that was filling in made a peer call history gone

**Found by** a model tester, in a run with random faults and no `keep_days`.

**How it showed.** A peer on a new disk answered `history_gone` for a saved payment, which two nodes of the group had.

**Cause.** The leader answered for its own disk, and the peer took that for the member's word.

**Fix.** Before it says that it lacks rounds, a leader asks each mate, and passes on what they have. While one is away, it says "later".

Having the peer wait for a source that is still looking was rejected: two members that both lack a part would wait for each other for ever. It would
also not help where only the leader has `keep_days`.

**Test.** `group_history::a_peer_gets_the_history_that_only_a_leaders_mates_have`, in the simulator.
