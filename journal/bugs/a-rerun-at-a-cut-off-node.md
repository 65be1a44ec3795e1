# `withdraw --id` failed at a cut-off node in every rerun

**Found by** a model tester, on real processes.

**Cause.** The journal said `saved`, so the first request was for that round. A cut-off node gave an empty page, the client turned to its next URL, and nothing asked again.

**Fix.** The verifier asks each URL before it says that a round is missing.

**Test.** `a_withdrawals_rerun_leaves_a_node_that_lacks_its_round`.
