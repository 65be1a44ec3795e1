# A joiner's watchtower that is not ready closes the head

**Found by** a model tester, on real processes.

**How it showed.** With a lower fee, the watchtower had fuel only for that. All approvals passed, and the head stalled at the turn.

**Cause.** An approval checks the joiner's own fuel key, and does not ask whether its watchtower is ready.

**Fix.** None yet. `configure` prints the higher sum.

**Cost.** The head closes, and no money is lost.

**Tests.** None yet.
