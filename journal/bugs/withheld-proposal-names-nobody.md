# A peer withheld checkpoints and deposits, and was never named

**Found by** a model tester, with a lying peer that followed each seal with a second.

**Cause.** The first seal ran, and the last said what the peer proposed.

**Fix.** Only its seal in the newest executed round counts. A peer's grace stands still while it proposes, and ends once all do, so two liars cannot take turns. Followers count it too.

**Test.** `a_seal_that_never_runs_pays_no_proposal`.
