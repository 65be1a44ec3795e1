# Two upgrades and a lost disk within one round close the head

**Found by** a model tester, on real processes of 0.4.0, 0.5.0 and 0.6.0.

**Cause.** A round in which only some seals have version 1 got a version 1 header under 0.5.0, and a version 2 one under 0.6.0.

**Not fixed.** A member that runs such a round for the first time cannot tell from the round which release its peers signed it under, and either result may be certified.
Taking 0.5.0's rule mends this case, and breaks a round left open under 0.6.0, which takes one fault fewer. Peers would have to tell each other the version first, and a liar could
then give two members different ones. The head closes, and nothing saved is lost.

**Test.** `a_member_that_first_runs_such_a_round_agrees_with_peers_that_ran_it_under_0_5`, expected to fail.
