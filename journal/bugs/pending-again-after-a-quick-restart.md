# An ended id was pending again after a quick restart

**Found by** the simulator, on seed 643,502.

**Cause.** A wallet that had lost its cache read the old key's endings as those of an unlisted address, and called the cache whole. Its note of that address was saved only a second later.
A restart in between found neither, and said `pending` until it had read them again. Nothing was paid twice.

**Fix.** The note is saved before the cache counts as whole. **Cost:** one sync.

**Test.** `the_seeds_that_once_failed_keep_every_promise`.
