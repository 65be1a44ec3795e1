# The audit let a rival pair go with no winner

**Found by** a model, reading the history of changes to tests.

**How it showed.** If neither of two rival transfers was saved, the workload audit only reported a missed limit. Most tests
ignore those, as limits depend on the machine. A head that dropped both would have passed.

**Cause.** Under overload the driver may never send a pair, and that had broken rule 4. The rule was removed for all pairs, sent or not.

**Fix.** A pair with no winner breaks rule 4 again if both were sent, and were due before `saved_until_s`. An unsent pair still only misses a limit.

**Tests.** `rule_4_catches_a_rival_pair_that_was_sent_and_has_no_winner` and `a_rival_pair_that_was_never_sent_only_misses_a_limit`.
