# A limited token was told that its saved payment was rejected

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A token with `accounts` looked up its own saved payment after the head had ended, and got `rejected: head_settled`, final. The payment's
part of history had expired, or was in an object store that did not answer. While the head was open it got `unknown`, and its receipt `not_saved`.

**Cause.** `mask_lookup` replaced every answer but `saved` and `pending` by the look-up of a random id. The index has no posting for a random id, so it is
proven unsaved with no part at hand, where the true id needs its part.

**Fix.** `history_gone` and `not_here_yet` pass unmasked: they say nothing of anybody's entries. And no stand-in's answer is final unless the true one is.
That covers a head that settles between the two questions, which nobody had seen.

Passing `unknown` through as well was dropped. Where history is gone, only an id that a round skipped is `unknown`, so it would show that.

**Test.** `a_payment_that_may_be_saved_never_looks_up_as_rejected`, in the server's scripted tests.
