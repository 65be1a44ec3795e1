# A member's word showed that a service had begun a book

**Found by** a model, by reading.

**How it showed.** Only a command had used the book, and another firm's member said that its first links were gone. Plain `wallet init` then made a journal with no date, and `--after-head` skipped its check for keys that had been replaced.

**Cause.** `pruned` counted as a book that a service had begun.

**Fix.** It does so only from the firm's own member.

**Cost.** With no such member and a pruned book, a lost journal needs `--first` or `--after-head`.

**Left.** An own member's history may truly begin after a command's links.

**Test.** `init_dates_a_book_whose_first_links_a_member_calls_gone`.
