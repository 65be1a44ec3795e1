# A book got a second date

**Found by** a model tester, on real processes.

**How it showed.** A firm lost its journal, and ran `wallet init --after-head` again. Paid and cancelled ids then read `stopped`, at every later journal.

**Cause.** The command linked a date unless it saw that very link. It did not if the book's first links were gone, if an earlier release had moved the wallet, or if another owner's key now sorted first. Each older link then stood behind that date.

**Fix.** It links none if the book begins with a date or an adoption of that head. It fails if no member shows which.

**Left.** A book whose first links are gone still gets a second date. The fix for that [paid ids twice](a-members-word-stood-in-for-a-date.md), and was undone.

**Test.** `the_same_init_for_a_lost_journal_gives_the_book_no_second_date`, for links that are gone, which is expected to fail. The other two ways have no test.
