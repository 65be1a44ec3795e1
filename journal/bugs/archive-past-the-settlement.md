# An archive ran past the settlement in silence

**Found by** a model tester, as a lead. A model developer showed it on real processes.

**How it showed.** After a close on an old snapshot that nobody contested, `archive save` succeeded on an archive with later ones, whose statements show payments that were undone.

**Cause.** It only checked that the archive was not behind the member.

**Fix.** It fails, and names the snapshot to end statements at. The files stay, as they show what every member signed. An archive that is never saved to again cannot know of the settlement.

**Test.** `an_archive_with_snapshots_that_the_settlement_left_out_is_not_called_complete`, in `tests/processes`.
