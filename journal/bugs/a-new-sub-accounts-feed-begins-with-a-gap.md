# After a move, a new sub-account's feed begins with a false gap

**The fix was taken back in 0.10.0,** as it [could hide income](an-emptied-sub-accounts-feed-has-no-gap.md). Its code and tests are gone.

**Found by** a model tester, on real processes.

**How it showed.** A firm read each customer's feed to its end with `sub=N`, and moved. The feed of a customer who was first opened in the new head answered 410 `pruned`.

**Cause.** `Backlog::has_reader` in `crates/wallet/src/readers/backlog.rs` takes a reader for behind unless it finished that feed in the old head. It does not know which sub-accounts that head had.

**Fix.** `Backlog` keeps the sub-accounts that may have had income (`init/old_customers.rs`): those that a given journal had opened, that had a balance, or that the book shows paying. Others get no gap.
Only a move sees the balances, so it notes them in the old journals, where a standby's `wallet init` finds them. With no balances, no whole journal or a lone archive, every feed keeps its 410.

| Option | Verdict |
|---|---|
| Only the journals' lists | A sub-account can be paid before it is opened, or be open only in a copy that is not given. |
| The old head's history | Exact, but a data folder need not have it. |

One case differs from the exact answer: a sub-account that no given journal had opened, and that a command emptied with no id. It gets no gap, which was [a loss](an-emptied-sub-accounts-feed-has-no-gap.md).

A model tester found that the first version kept the false 410 for an account with a former address, of which it knew nothing (`a_former_address_puts_no_gap_into_a_new_sub_accounts_feed`).

**Cost.** One more pass over the old journal's records, and 4 bytes for each old sub-account.

**Tests.** `a_sub_account_that_is_opened_after_a_move_has_no_gap` and `a_sub_account_that_had_money_has_a_gap_though_no_given_journal_had_opened_it`.
