# After a move, an emptied sub-account's feed has no gap

**Open.** No fix has been tried.

**Found by** a model tester. It came with [the fix of the false gap](a-new-sub-accounts-feed-begins-with-a-gap.md).

**How it shows.** A sub-account that no given journal has opened is paid 250, and `pay` with no id spends all of it. After `wallet move` it is opened, and its feed answers with a page. It should answer 410 `pruned`, as nobody has read that income. With 1 left there, it does.

**Cause.** `crates/wallet/src/init/old_customers.rs` takes a sub-account for new unless a journal had opened it, it had a balance, or the book shows it paying. A payment with no id is in no book.

**Test.** `a_sub_account_that_a_command_has_emptied_has_a_gap`, which is expected to fail.
