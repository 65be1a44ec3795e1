# A book got a second date

**Found by** a model tester, on real processes.

**How it showed.** A firm lost its journal, and ran `wallet init --after-head` again. Paid and cancelled ids then read `stopped`, at every later journal.

**Cause.** The command linked a date unless it saw that very link. It did not if the book's first links were gone, if an earlier release had moved the wallet, or if another owner's key now sorted first. Each older link then stood behind that date.

**Fix.** It links none if the book begins with a date or an adoption of that head. It fails if no member shows which.

For a book whose first links are gone, leaving the link out [paid ids twice](a-members-word-stood-in-for-a-date.md), and was undone. Nothing can show whether that book has a date, so the second one is now harmless. Its link names the time at which the payout became final, and readers doubt only orders up to then. The old wallet fails no later one. That time is part of the source's name, so a thief's link with an earlier time cannot stand in for it.

**Cost.** Release 0.10.0 goes by the link's own time, as before. A book that such a release has moved, and whose first links are gone, gets a date that it did not have.

**Test.** `the_same_init_for_a_lost_journal_gives_the_book_no_second_date`, for links that are gone, and `a_late_date_that_names_its_heads_end_puts_only_older_orders_in_doubt`. The other two ways have no test.
