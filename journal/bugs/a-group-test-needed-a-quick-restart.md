# A group's test needed a quick restart

**Found by** a run of all tests at a load average of 400. `with_one_machine_dead_the_others_restart_without_it` got `unknown`.

**Cause.** One node was dead, and the second took 3.5 s to restart, so the group had no leader. Its third node said `unknown` after 2.5 s, as the docs demand. By forbidding that answer, the test asserted a timing.

**Fix.** `pay_through` sends the same bytes again after an `unknown` that took the whole 2.5 s. An earlier one, one from a lone node, and any refusal still fail it, and each transfer must still count once.
