# Damage in the last record passed for a crash

**Found by** a model tester, who flipped one bit in the last record of a stopped node's log.

**How it showed.** A `pending` transfer was gone, or the certificate of a saved snapshot. The log said only that it had cut an unfinished write.

**Cause.** Only a later frame shows that an append was synced, and an idle or stopped node wrote none.

**Fix.** When its queue is empty, the log's thread writes a closing frame, after it has reported the append as durable. The frame is not synced at once,
as the next append would wait behind that, and the page cache outlives a killed process. After a second of quiet, and at a stop, [another file](the-logs-lost-end.md) says the same durably. The next append
overwrites it, so it takes no room, and spans and indexes never see it. Logs of 0.6.0 have none, and open as before.

A broken end with no closing frame is what every power cut under load leaves, so it is not treated as loss: that would publish a header after each.
It shows as `may_have_lost_records`, also across restarts, until a later round is certified.

**Cost.** One more write of 41 bytes into the page cache for each append that leaves the queue empty, and one more sync when traffic pauses.

**Test.** `broken_disks::a_broken_last_record_is_damage_or_else_a_possible_loss`, in `tests/processes`.

**Since the log's writes are direct,** a frame in the page cache would have to be written out before the next append. So the frame is now a direct write too, made
after 8 ms with no append. A process that is killed within those 8 ms leaves none, as a power cut always could.
