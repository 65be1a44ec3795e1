# An account left its ids behind

**Found by** a model developer, as a lead of [an earlier fix](a-closed-book-was-taken-for-adopted.md).

**How it showed.** After `rekey --book --leave-ids`, the new wallet paid an old id again. Every move of a wallet with several accounts needed that flag, and nothing checked that the new wallet had the old book.

**Cause.** The command took the operator's word for what the books show.

**Fix.** The flag is gone. `rekey` and `send` read the books, and move an account only if the old one is closed and the new one has adopted all of it, or if no link of the old one names the account.

**Not chosen.** The command cannot write the adoption itself, as it may lack the new book's key, and a prepared file cannot know that book's tip. A wallet cannot tell from an account's record which book it has come from.

**Cost.** A wallet moves in two steps, with a start between them. An account cannot leave a wallet that goes on, nor a book to which a thief has bound it.

**Left.** A book that has never named the account is still open when it is read. If a wallet starts on it and pays an id between that reading and the change, the id stays there.

**Tests.** `an_account_that_moves_to_another_wallet_pays_no_id_again`, `an_account_can_leave_a_book_that_has_never_had_it`.
