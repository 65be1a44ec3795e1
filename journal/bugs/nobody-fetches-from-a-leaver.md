# Nobody can fetch from a leaver after the turn

**Found by** a model tester, on real processes.

**How it showed.** The only stayer lost its disk at the turn, with the joiner behind. The leaver had every round, and the head never saved again.

**Cause.** A node that sees the turn links only under the new manifest.

**Fix.** None yet. Lingering under the old manifest for some seconds was considered, but it helps only if the leaver is up just then. A link to a former member, for fetching alone, would be a rule.

**Cost.** The head has to close.

**Tests.** `stayers_that_lose_their_disks_at_the_turn_fetch_from_the_leaver` is expected to fail.
