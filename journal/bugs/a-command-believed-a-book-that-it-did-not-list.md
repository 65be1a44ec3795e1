# A command believed a book that it did not list

**Found by** the wallets' simulator, seed 51098309. It was excused at first.

**How it showed.** A command that had only one of the firm's accounts told a thief's ending of an id that an older service had ended at another.

**Cause.** The thief had made the book's first adoptions, and left that account out.

**Fix.** Such a wallet was already barred from paying. If its memos show an older service, or are gone, it now gives that error for ended ids too. The simulator's excuse is removed.

**A wrong guess.** Holding back only links was not enough: a thief's memo can be all that the book adopts of an id.

**Left.** A command that lists only the book's own account, or asks in a settled head, is not barred. It sees just what an honest start would have left. The promises have always assumed that no thief comes before that start.

**Cost.** After an upgrade from before 0.8.0, or once history is gone, such a command must ask the service about ids that its journal has not told.

**Test.** `a_command_does_not_believe_a_thief_that_a_book_which_it_does_not_list_has_all_memos`, which fails without the rule.
