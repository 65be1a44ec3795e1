# An old record passed for a change of key

**Found by:** A model tester, on real processes.

**How it showed:** `rekey --no-key` exited 0 on a replayed proof, and the stolen key went on. A deposit also refunded to a replaced key's address when the member said `not_ready`.

**Cause:** A record's proof has no freshness, and a `Rekey` had one possible body.

**Fix:** `rekey` always signs, with a nonce as `valid_until`, and succeeds only on that transfer's receipt. A refund always goes to the owner's plain address.

**Other options and wrong guesses:** Refunding to the account when a fresh header proves its key would make the address depend on how busy the head is. The outside checker relied on the one body, so `rekey` prints its nonce.

That first fix left `send`, whose file may have been used long ago, and which has no key. It now sets a nonce as the key of a public account, and takes the account's record only from that snapshot or a later one. A header's date would not do, as an idle head has no new header, and the sender's clock may be wrong. A new account for each nonce would use up the head's records. Anyone can race that nonce, which only delays the proof. A model tester found that limited tokens which lost that race hung, as the answer was masked like one about another account. It no longer is: `a_limited_token_is_told_that_another_nonce_came_first`.

**Cost:** Each run counts as a change, and so voids a change that was signed in advance.

**Tests:** `a_change_of_key_that_was_sent_long_ago_does_not_pass_for_the_last`, `an_old_record_does_not_pass_for_a_change_of_key`, `a_deposit_from_an_account_refunds_to_its_owner`.
