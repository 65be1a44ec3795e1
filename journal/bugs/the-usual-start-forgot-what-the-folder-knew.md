# The usual start forgot what its folder knew

**Found by** model testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a failed `wallet init` for a new head, `wallet serve --first` started, with no date in its book. | `--first` did not look at what the failed run had left. | It refuses a folder with any trace of an earlier head. Once a book has begun, it also goes by that book, as plain `wallet init` does. |
| After a change of key and a lost journal, the wallet took another address, and failed paid ids. | `configure` wrote only the key and the owner. | It writes `address`, and keeps that beside the key for its next run. |
| With both copies of `orders` lost, `wallet serve --first` never started. | A second `init` wanted a head that only that file names. | It refuses only a journal that names another head. |
| An account with a new key got another address when its table was renamed, or was left out for one start. | Each start overwrote the journal's list of addresses. | The list only grows. Before a wallet makes an address from a key, it asks whether that is the key of one which the file has dropped. |

**Cost.** A start that drops one account and adds another of the same owner needs a member, or the new one's `address`. A file that an earlier `configure` wrote has no `address`, so its operator must add that.

**Tests.** `an_init_that_has_not_dated_the_book_leaves_no_journal_that_starts`, `an_account_keeps_its_address_with_a_new_key_and_no_journal`, `init_takes_a_journal_whose_orders_are_lost_as_a_start_does` and `an_account_with_a_new_key_gets_no_other_address_by_a_new_name_or_a_start_without_it`.
