# `rekey --book` took a closed book for an adopted one

**Found by:** A model developer, while restoring a test on real processes.

**How it showed:** An account's ids were in another account's book. As `rekey` advised, the owner moved that one first. The new wallet listed only the first account, and paid its invoice again.

**Cause:** `rekey` let an account go without `--leave-ids` once its old book was closed in favour of the new. But a wallet adopts only the books of addresses that it lists, or any stranger could end its ids.

**Fix:** The exception is gone, and the refusal says that the old book's account must be in the new wallet's file.

**Other options and wrong guesses:** The command could read the new book for the adoption, but a limited token cannot, and history may be gone. A wallet could refuse an account that a `Rekey` has bound until it has read that account's last link, which names the old book. That would make the flag needless, and is not built.

**Cost:** Moving a whole wallet of several accounts needs `--leave-ids` for all but the first.

**Test:** `an_account_that_moves_to_another_wallet_pays_no_id_again`.
