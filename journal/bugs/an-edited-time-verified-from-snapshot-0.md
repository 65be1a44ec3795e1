# An edited time verified in a statement from snapshot 0

**Found by** a model tester, on real processes.

**How it showed.** `statement --verify` passed a line that was redated to 2020 or 2200.

**Cause.** Snapshot 0 has no proof, so it passed for a header before version 3, whose times may fall.

**Fix.** Such a statement has the proof of snapshot 1. That shows the version, and bounds the first line's time.

**Options and wrong guesses.** The closing header knows whether time ever fell, but only in its hidden part. So a statement of 0.8.0, or one with that proof taken out, cannot be told from a true one of an older head, and is checked as before. No line's time is signed in any case: only its receipt proves it.

**Cost.** One more header's proof in such a statement.

**Test.** `a_statement_from_the_heads_start_with_an_edited_time_does_not_verify`, which failed before the fix.
