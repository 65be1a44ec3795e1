# A failure that a look was told needed a date again

**Found by** the wallets' simulator, which had an excuse for it.

**How it showed.** An id failed at a settlement, and a thief paid it in the next head. A `GET` with the date said `failed`, and the next one without it got 410.

**Cause.** The journal kept that failure only for an order or a cancellation, although it keeps all else that a dated look confirms.

**Fix.** It keeps it for a look too. As before, it keeps nothing from a token that could not have ordered the id. The excuse is gone.

**Cost.** A false date in a `GET` with such a token now lasts, as one in an order does.

**Test.** `a_failure_that_only_a_look_was_told_needs_no_date_again_beside_a_thiefs_payment`, with a mutant.
On real processes, `a_failure_that_another_journal_told_stands_in_the_next_head` had expected that 410. It now expects the failure, and also that a stranger's look with the old date leaves nothing.
