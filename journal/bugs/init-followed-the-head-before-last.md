# `init --after` followed the head before last, and an id was paid again

**Found by** a model tester, on real processes. A wallet moved from head 1 to head 2, and paid an id there. Head 3's journal was made after head 1's, and a resend was paid again.

**Cause.** Only `wallet move` read the marks on the main ledger.

**Fix.** Both commands share one reader of marks. `init` refuses an account that has moved elsewhere from every head that is given. A mark for this head overrides others, as a move places it only after it has found those void.

**Options.** Refusing if any given head was left for another would turn away the right journal, when an older head's archive is given beside it.

**Cost.** One question to the ledger for each address and given head.

**Test.** `no_journal_follows_a_head_from_which_its_account_has_moved_elsewhere`.
