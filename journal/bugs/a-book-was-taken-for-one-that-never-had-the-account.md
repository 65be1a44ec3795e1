# A book was taken for one that never had the account

**Found by** a model tester, on real processes.

In both cases `rekey --book` succeeded, and the new wallet paid an old id again. [The check](an-account-left-its-ids-behind.md) had two holes.

| How it showed | Cause | Fix |
|---|---|---|
| An account followed its book to a second wallet, and went on to a third before it had paid anything. | The second book had its ids by adoption, and none of its own links named the account. | The check also reads every book that has been adopted. One of another head counts as having the account. |
| A member gave a true record from before the book's first link. | The check believed a record of any age. | It first saves a nonce, and refuses any book's record from before that. `--prepare` does not, as `send` checks again. |

**Cost.** A change from another account's book takes one more transfer, and may read more books.

**Tests.** `an_account_that_moves_to_another_wallet_pays_no_id_again`, `a_record_from_before_an_account_had_a_book_lets_it_leave_no_ids_behind`.
