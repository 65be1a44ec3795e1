# After a move, an emptied sub-account's feed has no gap

**Fixed in 0.10.0.**

**Found by** a model tester. It came with [the fix of the false gap](a-new-sub-accounts-feed-begins-with-a-gap.md).

**How it shows.** A sub-account that no given journal has opened is paid 250, and `pay` with no id spends all of it. After `wallet move` it is opened, and its feed answers with a page. It should answer 410 `pruned`, as nobody has read that income. With 1 left there, it does.

**Cause.** The move took a sub-account for new unless a journal had opened it, it had a balance, or the book shows it paying. A payment with no id is in no book.

**Fix.** That guess is deleted. A reader has no gap only if its token finished that very feed, or the feed of all sub-accounts. So the false gap is back for a program that reads each customer's feed by itself: one 410 for each new customer, unless it has read `sub=all` to the end in the old head, or the move had `--credited`.
Only all of the old head's history could tell a new sub-account from an emptied one, and a data folder need not have it. A needless 410 costs a request, and a missing one loses income.

**The same kind.** A webhook's receiver counted as finished for everything, once it had had the account's own coin. If it was given `sub_accounts` or `all_assets` after the move, it got no `gap` for those. The journal now keeps what each receiver has had, by account, part and asset.
A journal that 0.9.0 made keeps no such facts, so a webhook that is widened there gets one `gap`.

A model tester then left an account with unread income out of the file for `init --after`, and put it back later. Neither its reader nor the webhook got a gap, as the journal listed only the accounts that it was made with. Any other now has one, unless it is marked `new`.

**Tests.** `a_sub_account_that_a_command_has_emptied_has_a_gap`, and `a_webhook_that_is_widened_after_a_move_is_told_of_a_gap_unless_it_was_as_wide_before`.
