# A slow receiver never got past a full batch

**Found by** a model tester, on real processes. The receiver needed 20 ms for a payment, and rolled back when the wallet hung up after 15 s. After a backlog of 1,200, it got the same 1,000 for ever.

**Cause.** Only status 413 made a batch shorter.

**Fix.** A post that takes a second or more to fail halves the batch, from the second in a row on. Halving at the first, as another model tester showed, left a receiver that failed every third post with batches of 1 to 3. Each that is taken lets it grow by a quarter, so that an outage leaves no lasting mark.

**Options.** Going by the wallet's own time-out and 504 misses a database's time-out, which shows as 500. Growing only after a quick post would leave a receiver that is always slow at one payment a post.

**Cost.** A receiver that stays at its limit times out on about one post in four. After a long hang, batches need about 28 posts to grow back.

**Test.** `batches_shrink_until_a_slow_receiver_takes_them_in_time`, and `batches_grow_back_after_an_outage_but_not_past_what_was_too_large`.
