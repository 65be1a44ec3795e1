# Two wallets both gave way

**Found by** a model tester, reading the code. The simulator had it too, but its operator told one to take over. Without that, 1 of 100,000 seeds failed.

**Cause.** Each wallet swept one account after the other had, and each saw a later sweep than its own.

**Fix.** Every wallet can tell from history which service swept last, by snapshot and then by name. If that is one that has given way, it goes on.
It still gives way to a sweep that comes meanwhile, so a new wallet takes over from an old one as before. Taking over again after a time was dropped: the two would take turns for ever.

**Tests.** `of_two_wallets_that_sweep_at_once_one_goes_on_paying`, and every seed, as that operator is gone.
