# A wallet with the old key served a false feed

**Found by** a model tester, on real processes.

**How it showed.** A standby missed a change of key. It paid nothing, but answered `/v1/incoming` from the old address. The shop's cursor passed the payments to the new one, and a thief's was credited.

**Cause.** Only paying asked whether an address had been swept away. **Fix.** That account's feed, the webhook and the list of ended ids ask too, and fail with `not_ready`, so callers move on.

The engine may not have read the sweep yet. So a page waits for it, unless the page follows on from checked ones and has no sweep itself. Waiting for every page would double a busy reader's requests.
Serving the feed up to the sweep was dropped: it would lack what reached the new address before.

**Cost.** After a start, a reader waits until the wallet has read as far as its page.

**Test.** `a_wallet_that_still_has_the_old_key_gives_no_feed_and_no_list`.
