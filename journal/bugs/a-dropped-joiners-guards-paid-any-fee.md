# A dropped joiner's guards paid any fee

**Found by** a model tester, with real processes.

**How it showed.** The members took another manifest than the one that a firm was to join by, with a dispute fee of 1,100,000. That firm's node or watchtower paid it for their settlement.

**Cause.** The ledger's manifest replaced the given one. The node then found no card of its own, and went by a watchtower's rule, which takes its member for a signer of its certificate. A joiner holds certificates that it never signed.

**Fix.** A guard keeps the manifest that it began with, and looks for its card there too. If the head has dropped that one and it had a joiner, a watchtower pays nothing under the other until it is given a certificate of it. A dropped joiner's node passes on none.

We did not stop every guard whose manifest was dropped, as a member's settings may name such a proposal too.

**Cost.** A member's watchtower with those settings leaves the settlement to others until its node has fed it. It has nothing to contest with until then.

**Tests.** `a_firm_that_was_to_join_pays_nothing_under_the_manifest_that_took_the_place_of_its_own`, `a_members_guard_outlasts_a_dropped_proposal` and `a_dropped_joiners_watchtower_gets_no_certificate_of_the_manifest_that_the_head_took`.
