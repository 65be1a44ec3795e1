# One failed write ended all customers' tokens, and a torn end was called harmless

**Found by** model testers, on real processes.

**Cause.** The wallet ran on after a failed write to its list of sub-accounts, and the next commit left a hole that read as a loss. A torn end had the message of a mended copy. By reading: an error in the cache also ended the task that follows the partner, in silence.

**Fix.** Nothing is written behind a failed write, and the wallet exits. It also exits when any of its tasks ends. A torn end says what to send again.

**Cost.** A full disk now ends the wallet here too.

**Test.** `nothing_is_written_behind_a_write_that_has_failed`, `a_torn_end_is_not_called_harmless`. No test ends the partner's task.
