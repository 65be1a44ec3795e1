# No new archive could be made above a gap

**Found by** a model tester, who restored a backup while the peers had `keep_days`.

**How it showed.** `archive save` wrote the old snapshots, failed at the gap, and advised a new archive, which did the same.

**Cause.** A new archive asked from snapshot 0, and a member serves the rounds that it has below a gap.

**Fix.** It starts at the status's `history_from`, and starts again above a gap that it meets before its first file.

**Test.** `history::gaps::a_new_disk_serves_the_stored_parts_below_a_gap_and_archives_those_above`, in `tests/processes`.
