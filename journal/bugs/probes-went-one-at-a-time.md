# Probes went one at a time

Found by a model tester, on real processes, with [the scouts' second request](a-scouts-second-request-always-hung.md).

**How it showed.** Behind a balancer with hung gateways, the lease lapsed and the head stalled.

**Cause.** A probe waited out its time-out of a block and 5 s before the next left. An answer counts for only five blocks.

**Fix.** Once a probe has been unanswered for a block time, others leave beside it at random times, about eight a block. The older ones stay open, as on a slow link they are the ones to finish.
A shorter time-out would never let such a link pass.

**Cost.** A ledger that keeps probes waiting for over a block gets eight times as many, and each guard has up to eight open. One that refuses them at once gets no more than before.

**Test.** `a_probe_that_hangs_does_not_hold_up_the_next`, which was expected to fail before.
