# A journal that was made again honoured the old head's `since`

**Found by** a model tester, on real processes. After a move, the journal was lost, and made again with plain `wallet init`. Another firm's member left out an early payment of 500, and the feed was `caught_up` without it.

**Cause.** Only a journal that was given the old one knew that its accounts are older than this head.

**Fix.** Plain `init` already reads the book's first links. If one adopts an earlier head, or they are gone, the journal notes its accounts as older, and their `since` does not count.

**Options.** A `since` that names its head, as `feed_from` does, would need no evidence. It would also change every file that has one.

**Cost.** In such a journal, an account that is truly new in this head also loses its `since`, so its first read is longer.

**Test.** `an_old_since_hides_no_income_from_a_journal_made_without_the_old_one`.
