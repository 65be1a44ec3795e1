# An account that could not be bound pays an old id again

**Open.** It is what [an earlier fix](an-account-with-no-key-holds-up-the-adoption.md) left. A warning is all that guards it.

**Found by** the author of that fix, and then shown on real processes.

**How it shows.** An account has paid an id in the old head. In the new head it lacks the key that the wallet's file has, while `wallet init --after` or another owner's `wallet move` runs. Both warn, and succeed.
The account then gets that key, and somebody pays into it, before its own owner has moved it or the wallet has started. `pay --id` from it pays the old id again. If it had its key during `init`, the command refuses.

**Cause.** Binding an account to the book takes its key or its owner's, so `adopters` in `crates/wallet/src/init/adoption.rs` leaves it out. To a command, an account with no book has paid no id.

**Tests.** `an_account_that_gets_its_key_after_init_pays_no_old_id_again` and `an_account_that_gets_its_key_after_another_owners_move_pays_no_old_id_again`, which are expected to fail.
