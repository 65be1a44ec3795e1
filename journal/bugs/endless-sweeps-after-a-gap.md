# A wallet swept for ever after a gap

**Found by** the simulator, on seed 283,979.

**How it showed.** At its own member, an idle wallet said every second that its feed did not add up, and swept again.

**Cause.** A payment's answer came before its split's, so the split was expected in the payment's snapshot. Its own snapshot expired first. Each feed then seemed to hide it.

**Fix.** A read of every round hides nothing, so whatever it has passed is no longer expected.

Two other seeds of that run showed a fault in a check. The simulator's commands cancel ids, which real ones never do. Where the sweep before such a memo is gone, a command rightly takes the address for a service's. The check now allows just that.

**Test.** `the_seeds_that_once_failed_keep_every_promise`.
