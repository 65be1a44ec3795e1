# `rekey --book` believed any record

**Found by** a model developer, by reading, and then shown on real processes.

**Cause.** The command signs again for the key that the account's record shows, and goes by the record's book to say whether ids stay behind.

- It signed before the ledger had confirmed the manifest, as a stolen key must not wait. Replaced head keys could so have had the owner sign for a thief's key.
- A link binds an account without counting as a change. So a record from before that link, or a file that was prepared before it, got past the check for `--leave-ids`.

**Fix.** With `--book`, the ledger confirms the manifest first. A record with no book counts only from a snapshot that is proven new, and `send` makes the check too.

**Cost.** A change of book waits for the ledger, and may cost one more transfer. `send` has a `--leave-ids`.

**Tests.** `a_change_of_book_signs_for_no_key_that_replaced_head_keys_may_have_made_up`, which shows that nothing is signed but forges no record, and `a_record_from_before_an_account_had_a_book_lets_it_leave_no_ids_behind`.

## A wallet could still bind the account after the check

**Found by** the same developer, by reading. On real processes, a wallet that started while the `Rekey` was on its way paid an invoice, and the new wallet paid it again.

**Cause.** However new the record is, the check and the change are two steps. A `Rekey` fails after another `Rekey`, but not after a link.

**Fix.** The command first binds an account with no book to itself, by an empty link that the owner signs. The head takes that link or a wallet's, never both. From then on only a `Rekey` can change the book, so the check holds until the change. A prepared file carries the link too.
A run that is cut off between the two leaves an account with an open book, which wallets and a second run already deal with.

| Option, not built | Why not |
|---|---|
| Look again after the change | The record no longer shows the old book, and the new wallet may have paid by then. |
| Take the account's key away first | A wallet may sign with the owner's. |
| A `Rekey` that names the old book | That is a new version of rounds, which no open head takes before all have upgraded. |
| [The wallet reads the account's last link](a-closed-book-was-taken-for-adopted.md) | History may be gone, and a limited token cannot read the other book. |
| Bind it to a spare account's book | The account could later have its own. But a wallet that lists it as `former` just then would wait for ever for that book to close. |

**Cost.** One more transfer, and the account is then a closed book, so it cannot get its own in this head. A file that 0.8.0 prepared for an account with no book needs `--leave-ids`, or must be prepared again.

**Tests.** Both of `book_changes.rs`, each with the key online and offline.

**Two regressions,** which a model tester found within the hour on real processes:

- A token with `accounts` could not submit the link, as the owner signs it. It now may, for exactly that body.
- If the account was listed only after history had dropped the link, the wallet saw a gap, and refused every order with no date. The link's id follows from the head and the address, so a gap that ends with it is now known to be empty. `a_joined_book_whose_empty_first_link_is_gone_puts_no_id_in_doubt` shows it, with a mutant.
