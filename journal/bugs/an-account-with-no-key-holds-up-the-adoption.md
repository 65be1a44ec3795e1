# An account with no key holds up the adoption of all old ids

**Open.** It can pay an id twice. No fix has been tried.

**Found by** a model tester, on real processes.

**How it showed.** A wallet had two accounts, and the second one's key was revoked after the head's end. The move gave it no key, and warned that the wallet must start before any command pays an id.
The operator started it. It ran as `replaced` and adopted nothing, so `pay --id` from the first account, whose key was good, paid the old head's invoice again. With the second key set before the start, the command refused.
The tester also saw `rekey --book` pass with no `--leave-ids` in that state.

**Cause.** `crates/book/src/engine/preparing.rs` bars the whole wallet while any account cannot be bound to its book. `src/commands/moving/mod.rs` makes such an account by itself, as `first_rekey` takes the key away and names no book.

**Fix to try.** The move has the owner's key, so `first_rekey` can bind the account in the same change, and the move can then adopt the ids.
That leaves a book whose own account has no key, and another owner's account. For those, a command should refuse an id from a moved account whose book has adopted nothing.

**Until then,** pay no id by command until every account has its key and the wallet's role is `paying`.

**Test.** `an_account_with_no_key_lets_no_command_pay_anothers_old_id_again`, expected to fail.
