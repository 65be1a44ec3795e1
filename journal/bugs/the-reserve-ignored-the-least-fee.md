# The reserve ignored the ledger's least fee

**Found by** two model testers.

**How it showed.** The ledger's least fee was raised above all of a member's fuel. The member went on signing, and lost a saved payment to a stale close. And after an amendment had raised the fee, `ledger pay --fuel` with the first manifest paid a watchtower less than its reserve.

**Cause.** A dispute costs the higher of two fees, and the reserve counted only the manifest's. The command went by its file alone.

**Fix.** Fuel is counted in what a dispute costs at the tip. The command takes the highest fee in its file or on the ledger. `configure` has no ledger to ask, so the sum that it prints still goes by its file.

**Cost.** A member stops signing if the least fee rises beyond what its fuel covers twelve times.

**Tests.** `the_reserve_is_counted_in_what_a_dispute_costs_on_this_ledger` and `fuel_is_priced_by_the_ledger_as_it_is_now`.
