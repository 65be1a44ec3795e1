# Ids that a move left behind

**Found by:** A model tester, on real processes.

**How it showed:** A paid id was `failed` for an account that was added later, or after a second move from an archive. `pay --id` paid one again before the wallet's first start, and so did another wallet after `rekey --book`. Rows that a settled head had freed needed a false date.

**Cause:** The new journal took itself for whole, and only a running service adopted the old book.

**Fix:** `move` and `init --after` write the adoption. An account whose ids the journal was not given puts older ids in doubt, unless it has `new = true`. `rekey --book` refuses to leave ids behind without `--leave-ids`. A command's journal dates the ids that it has freed.

**Other options and wrong guesses:** The adoption cannot be required, as an owner may leave an account with no key on purpose. The commands then only warn.

**Cost:** One added account turns every unknown old id of the wallet from `failed` into 410.

**Tests:** `commands_pay_no_old_id_after_a_move_but_for_those_that_they_have_freed`, `an_account_that_is_added_after_a_move_leaves_old_ids_in_doubt`.
