# A node or watchtower kept a dropped proposal

**Found by** a model tester, on real processes.

**How it showed.** After one start on a proposal that was never agreed, the next amendment never ended.

**Cause.** The settings' manifest was believed and logged, and only one that extended it could follow.

**Fix.** Nodes, guards and watchtowers keep a `KnownManifest`, in which the ledger replaces what was only given. Only proven editions are logged.

**Cost.** None.

**Tests.** `settings_that_name_a_dropped_proposal_bar_no_other_amendment`, with the mutant `trust-a-given-manifest`.
