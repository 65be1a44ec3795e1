# A book got a second date

**Found by** a model tester, on real processes.

**How it showed.** A firm lost its journal, and ran `wallet init --after-head` again. Paid and cancelled ids then read `stopped`, at every later journal.

**Cause.** The command linked a date unless it saw that very link. It did not if the book's first links were gone, if an earlier release had moved the wallet, or if another owner's key now sorted first. Each older link then stood behind that date.

**Fix.** It links none if the book begins with a date or an adoption of that head, or if its first links are gone up to a time after that head's payout. It fails if no member shows which.

**Left.** A book that was begun with a false `--first` gets no date once its links from after that payout are gone. A new journal then doubts the old ids anyway, but one that has kept that history does not.

**Test.** `the_same_init_for_a_lost_journal_gives_the_book_no_second_date`, for links that are gone. The other two ways have no test.
