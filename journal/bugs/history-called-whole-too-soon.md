# A rebuilt member said that no history was missing

**Found by** the promise checker, on a loaded machine, and traced by a model developer in its record.

**How it showed.** The checker wipes each disk in turn, and goes on once every node is saving with no `missing_snapshots`. One status said so for a member that had 6,925 to fill in. The other disk was wiped, and that history was lost.

**Cause.** Holes are counted below the newest round on the disk. A member that has fetched a state is `saving` before its log has that round. The disk is also measured before the member is asked.

**Fix.** If the disk has no snapshot, or the member's certificate is over 64 rounds past both the disk and `saved`, the snapshots between count as missing.

| Weighed | Verdict |
|---|---|
| Asking the member first | Its log may still lag, and with a hung disk its answer would be a second old |
| Always counting what the disk lacks | A busy member would always show a few |

**Test.** `history_is_not_called_whole_before_a_fetched_state_is_in_the_log`. The checker's run depended on timing, and was not repeated.
