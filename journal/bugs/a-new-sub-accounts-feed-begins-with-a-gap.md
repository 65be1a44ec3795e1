# After a move, a new sub-account's feed begins with a false gap

**Open.** Nothing is lost, but it teaches programs to follow `resume_from` blindly. No fix has been tried.

**Found by** a model tester, on real processes.

**How it showed.** A firm read each customer's feed to its end with `sub=N`, and moved. The feed of a customer who was first opened in the new head answered 410 `pruned`.

**Cause.** `Backlog::has_reader` in `crates/wallet/src/readers/backlog.rs` takes a reader for behind unless it finished that feed in the old head. It does not know which sub-accounts that head had.

**Fix to try.** Keep in `Backlog` the sub-accounts that may have had income in the old head, and report no gap for others. A sub-account can be paid before it is opened, so the set needs the old head's balances as well as the journals' lists. Where it is unknown, keep the 410.

**A lead, seen once.** A token that gets 410 for `sub=all` gets none if it widens a cursor and follows that 409's `resume_from` (`wants_all` in `routes/lists.rs`). It has no test.

**Test.** `a_sub_account_that_is_opened_after_a_move_has_no_gap`, expected to fail.
