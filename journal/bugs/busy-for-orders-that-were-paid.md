# `pay_all` raised `busy` for orders that it had paid

**Found by** a model tester, on real processes. Slow uploads filled a token's buffers. The wallet paid a batch of 50, had no room for the reply, and sent `busy` in its place. The libraries raised that, which promises that nothing was done.

**Cause.** Room for a reply is taken after the handler has run, and its lack had the same code as a refusal before it.

**Fix.** Anything but a read now gets `reply_lost` there, with the same status. The libraries need no change: they already take an unknown 503 as "may be taken", and send the same orders again.

**Cost.** One more error code.

**Test.** `a_request_that_was_carried_out_is_never_told_busy`.
