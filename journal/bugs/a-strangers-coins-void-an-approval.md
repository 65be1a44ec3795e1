# A stranger's small payment voids an approval during a restart

**Open. Found by** a model, as a cost of [the trace of a take-back](../decisions/a-trace-of-a-take-back.md).

**How it showed.** In the simulator, a fuel key got 9 coins while its node was down, and the node came back with no approval. With 10 coins it kept it.

**Cause.** Any new entry of so few coins passes for the member's own trace, whoever paid it.

**Fix.** None was tried.

**Test.** `an_approval_outlasts_a_restart_in_which_a_stranger_pays_the_fuel_key`, expected to fail.
