# A settlement made a command believe a book that it did not list

**Found by** seed 610322143 of the wallets' simulator. It needs a thief with the book's key, who begins the book before the firm does, and ids from a release before books.

**What happened.** The thief left a former address out of the book's first adoptions, and paid under an id that had been paid there. A command that knows only another account is [barred](../../docs/book.md) by a book that it does not list, and then tells no such ending.
But once the head had settled, no bar was set, as nothing can be bound any more. The caution went with it, and the command called the thief's transfer the id's payment.

**The fix.** That bar outlasts the settlement. Such a command still tells the endings that it told in the open head. For any other id it names the book to list, where it used to say `head_settled` with no way to know.

**Test.** `a_command_does_not_believe_a_thief_that_a_book…` now also runs in a settled head, and fails there with the mutant `wallet-believes-a-settled-book`.
