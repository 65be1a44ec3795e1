# A probe that hangs holds up the next

Found by a model tester, on real processes, together with [a scout's second request](a-scouts-second-request-always-hung.md). It is still open.

**How it shows.** Behind a balancer with hung gateways, the status often has `offers_fail`. The lease lapses, and the head stalls.

**Cause.** `keep_probing` sends an endpoint no probe until the last has been answered, or has timed out after a block and 5 s. An answer counts for five probe intervals. With short blocks, one hung probe outlasts that.

**Not yet tried.** Let an unanswered probe run on, and repeat it at random times, as disputes are repeated.

**Test.** `probes::a_probe_that_hangs_does_not_hold_up_the_next` in `ledger-net`, which is expected to fail. It shows the cause, and not the stall, which would take a clock.

**Later.** It is fixed, and that test passes.
