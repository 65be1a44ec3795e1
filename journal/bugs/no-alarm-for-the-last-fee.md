# A node that could not pay for `Settle` stopped asking for fuel

**Found by** a model tester, on real processes.

**How it showed.** Its last fee won the contest. Eighty blocks past the window nobody was paid, and its summary said that the ledger would pay out.

**Cause.** The alarm and the alert were muted in any close, as a dispute is meant to spend the reserve.

**Fix.** In a close `needs_fuel` means that the remaining disputes cannot be paid, and nothing mutes it. A watchtower in that state is not ready, and logs why.

**Test.** `a_node_whose_last_fee_went_to_a_contest_asks_for_one_to_settle`.
