# Two live processes with one key stalled the head through a peer with no proof

**Found by** a model reviewer, in the simulator: 33 of 75 seeds stalled.

**Cause.** Only a peer that had met the old process asked for the proof against it. Any other welcomed it, once its link to the new one was lost.

**Fix.** A process sends each of its proofs to every peer, once on each link. Both sides keep those against the eight latest processes, so no replay of an old one displaces them.

A peer also logs them, at most once a second, so they outlast its restart or its change of leader. That costs each peer one sync when a lone node restarts.

**Test.** `a_peer_that_never_met_the_old_process_is_given_the_proof_too`, and `a_peer_keeps_its_proofs_through_a_restart`, which was expected to fail before.

**Still open.** The old process may reach a peer that has lost its disk before the new one does. That peer cannot tell it from a restart with a mended clock.
Two fixes were reasoned, and neither is safe. A peer that refused every process older than one its other peers have met would shut out a member whose clock was set back, and would take a liar's word for it.
Dropping the old process's seal once the proof comes is too late, as that round may have been signed by then. Nothing saved is lost, and the runbook has the operator end the old process first.
