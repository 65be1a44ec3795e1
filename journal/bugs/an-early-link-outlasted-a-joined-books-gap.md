# An early link outlasted a joined book's gap

**Found by** the wallets' simulator, seed 51845477. An id that a command had paid read `failed` at the service.

**Cause.** A thief linked the id as failed in a book that had yet to make its first adoptions. A standby read that link while it lacked no history, and so kept it as beyond doubt.
The book then adopted the command's book, whose payment was gone. What first adoptions take in comes before every link, and so does a gap in it.

**Fix.** Until a book's first adoptions are complete, its links stay open to doubt and do not count as read whole. The id then reads `stopped`.

**A wrong guess.** Holding back only the mark of what was read whole changed nothing, since the record had been stored with no doubt at all.

**Cost.** None for the firm's own links: no wallet pays or cancels before those adoptions. Records that a journal already has stay as they are.

**Test.** `a_thiefs_link_is_in_doubt_once_a_book_with_a_gap_is_joined`. [A wider rule](endings-that-a-wallet-could-have-written.md) now covers that too, so `a_thiefs_early_link_is_in_doubt_once_its_books_first_adoptions_are_gone` is the one that fails without this one.
