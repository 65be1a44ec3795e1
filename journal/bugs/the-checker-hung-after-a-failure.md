# The checker hung after a failure

**Found by** a model, in a run of all tests on an overloaded machine. Most of the run's tasks had ended, but a few readers went on for 23 minutes, and the failure was never reported.

**Cause.** Inferred from the record, and not reproduced. Each task was cancelled once, and so was the run's limit on time. A request that timed out at that moment seems to have hidden its cancellation.

**Fix.** Tasks are cancelled each second until they end.

**Test.** None. The failure itself is unexplained: the checker's event loop, which runs all its proxies, lagged by over 10 s.
