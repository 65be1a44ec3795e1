# A failed id was pending in the next head

**Found by** a model tester, on real processes.

**How it showed.** An order failed with its head, and an earlier release carried the journal into the next. While that head was stalled, the wallet called the id `pending`.

**Cause.** The failure is carried over as a task, so that the new book links it. Any task counted as pending.

**Fix.** A task whose failure the journal has told gets `not_ready` until it is linked.

**Cost.** One more read of the cache for a pending id, only in such a journal.

**Test.** `an_id_that_has_failed_is_not_pending_until_the_next_head_links_that`, in the simulator, as this release makes no such journal.
