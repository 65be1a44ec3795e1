# A leaver vouched for snapshots, and readiness ignored amendments

**Found by** a model tester, on real processes.

**How it showed.** A leaver called payments `saved` that the others could undo. A firm that joined again on its old folder answered too early. `/readyz` was 200 while every transfer was refused. A firm that had left was told that it closed the head.

**Cause.** Any stored approval to leave, of whatever edition, exempted a node from being exposed. Readiness went by the condition alone, and orders by the fuel alone.

**Fix.** Exposure has no exemption, and an approval counts only for the edition after the header's. The status has `refuses_transfers` from the function that refuses, and `/readyz` goes by it.
A leaver refuses to close once the ledger's header is of a manifest without it. Until then it still can.

**Cost.** A leaver's node serves no history from the agreement on.

**Tests.** `a_leaver_vouches_for_no_snapshot_from_the_agreement_on`, `a_firm_that_has_left_refuses_to_end_the_head`, and `a_leaver_is_not_ready_from_its_approval_until_it_takes_that_back`.
