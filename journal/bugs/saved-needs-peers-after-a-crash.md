# After a crash, `saved` needed the peers again

**Found by** a model tester, on real processes: status went back a snapshot, and the receipt failed.

**Cause.** The holds were logged up to 20 ms after the answer.

**Fix.** They are logged at once, and clients are told once they are durable. The window of open rounds does not wait for that.

**Test.** `what_was_told_saved_needs_no_peer_after_a_power_cut`.

**Cost.** One more sync before each answer.

**A surprise.** The late record had also started one more upkeep, after history had caught up. Without it a burst left the log up to 90% longer, so one now follows the last record.
