# A firm that had left closed a head whose members were waiting

**Found by** a model tester, on real processes.

**How it showed.** The joiner was down at the turn, and the members postponed their close. The leaver closed at the stall limit, and no status had shown that coming.

**Cause.** Those who stay drop their links before they hold the last old round. The leaver counted that round as waiting work.

**Fix.** A firm that has left counts no stall. It still contests, and obeys an order until the ledger has turned.

**Cost.** If all others vanish at the turn, a leaver that kept a remainder must order the close.

**Tests.** `a_firm_that_has_left_does_not_close_a_head_whose_members_wait_for_a_joiner`, with the mutant `leavers-count-stalls`.
