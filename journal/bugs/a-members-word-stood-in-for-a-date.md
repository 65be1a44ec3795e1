# A member's word stood in for a book's date

**Found by** a model tester, on real processes.

**How it showed.** A command had paid one id in the new head, and a member said `pruned` while `wallet init --after-head` ran. That succeeded with no date in the book, and the wallet paid an id of the old head again.

**Cause.** [An earlier fix](a-book-got-a-second-date.md) reasoned that a reader doubts every id from before the links that are gone. But each reader asks again, and another member may have them.

**Fix.** That part is undone. Only a link that the command has read counts as a date.

**Not chosen.** Believing the firm's own member would not do, as its history may be shorter than another's.

**Cost.** If a book's first links are truly gone, the same command gives it a second date. [That has since become harmless](a-book-got-a-second-date.md).

**Test.** `init_dates_a_book_whose_first_links_a_member_calls_gone`.
