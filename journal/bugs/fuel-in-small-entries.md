# Fuel in small entries counted, but could not be spent

**Found by** a model tester, on real processes.

**How it showed.** With 60 entries of 500, `exit` showed enough fuel, never contested, and was paid nothing.

**Cause.** The check added up all 64 entries of a view. A `Close` or `Contest` took at most 16.

**Fix.** Any transaction may spend all 64, which fits beside the largest operation. That removed a special case for `Settle`, and makes "enough" mean that every remaining dispute can be built.
If a full view falls short during a close, the guard merges it, which brings the next entries into sight.

The merge at first bid the least fee, and another model tester kept it out with a flood at 5. It now outbids the crowd (`small_entries_are_merged_for_a_contest_through_a_cheap_flood`).
Before a close, `exit` counts all of the key's entries.

**Test.** `fuel_in_small_entries_pays_for_a_contest_and_a_settle`.
