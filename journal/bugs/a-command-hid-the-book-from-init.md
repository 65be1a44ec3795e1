# One command hid a book from `wallet init` for good

**Found by** a model tester, on real processes.

**How it showed.** `pay --id` had run before the wallet's first start. Plain `wallet init` was refused ever after. With `--first`, ids that had ended read `pending` while the wallet caught up.

**Cause.** Only the book's first note was looked at. A book that no service seemed to have begun was taken for empty, so the new journal counted as lacking nothing.

**Fix.** It reads on until a service vouches for the accounts. Only an empty book makes a new journal whole.

**Cost.** `init` reads all of a book that only commands have used.

**Test.** `a_book_that_a_command_has_begun_does_not_excuse_the_service_from_naming_its_past`, for the refusal.
