# A journal of 0.6.0 made a stranger's address the firm's

**Found by** a model tester, reading the code. The simulator then showed it.

**How it showed.** An address that only such a journal called former entered the feed, so what it had received counted as the firm's income.

**Cause.** 0.6.0 took whoever swept to an account for a former address, and the import treated that as the operator's listing.

**Fix.** The import names such an address as a note would. It is in `unlisted_formers` until the file lists it.

**Options and wrong guesses.** Dropping the address altogether would let a new journal pay a true former address's ids again, so its memos are still adopted. That adoption must name an heir, since one with none says that its writer has the key.

**Cost.** Whoever upgrades from 0.6.0 must list each former address. A journal that 0.8.0 has imported no longer shows where a listing came from.

**Test.** `an_address_that_only_a_journal_of_0_6_0_calls_former_is_named_and_in_no_feed`.
