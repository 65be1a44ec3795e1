# `rekey --book` believed any record

**Found by** a model developer, by reading, and then shown on real processes.

**Cause.** The command signs again for the key that the account's record shows, and goes by the record's book to say whether ids stay behind.

- It signed before the ledger had confirmed the manifest, as a stolen key must not wait. Replaced head keys could so have had the owner sign for a thief's key.
- A link binds an account without counting as a change. So a record from before that link, or a file that was prepared before it, got past the check for `--leave-ids`.

**Fix.** With `--book`, the ledger confirms the manifest first. A record with no book counts only from a snapshot that is proven new, and `send` makes the check too.

**Cost.** A change of book waits for the ledger, and may cost one more transfer. `send` has a `--leave-ids`.

**Tests.** `a_change_of_book_signs_for_no_key_that_replaced_head_keys_may_have_made_up`, which shows that nothing is signed but forges no record, and `a_record_from_before_an_account_had_a_book_lets_it_leave_no_ids_behind`.
