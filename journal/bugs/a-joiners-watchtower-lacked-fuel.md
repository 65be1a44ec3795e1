# A joiner's watchtower that lacked fuel closed the head

**Found by** a model tester, on real processes.

**How it showed.** With a lower fee, the watchtower had fuel only for that. All approvals passed, and the head stalled at the turn.

**Cause.** An approval checked the joiner's own fuel key. No manifest names a watchtower.

**Fix.** Each approval calls the joiner. Until the join is announced, that turns the call away, with the reason, unless its watchtower answers and has a reserve for the higher fee. The watchtower's own readiness would not do, as it goes by the ledger's present fee.

**Cost.** A joiner's watchtower must run before the members approve.

**Tests.** `nobody_approves_a_joiner_whose_watchtower_could_not_pay_for_a_dispute`.
