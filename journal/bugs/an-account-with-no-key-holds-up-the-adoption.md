# An account with no key holds up the adoption of all old ids

**Found by** a model tester, on real processes.

**How it showed.** A wallet had two accounts, and the second one's key was revoked after the head's end. The move gave it no key, and warned that the wallet must start before any command pays an id.
The operator started it. It ran as `replaced` and adopted nothing, so `pay --id` from the first account, whose key was good, paid the old head's invoice again. With the second key set before the start, the command refused.
The tester also saw `rekey --book` pass with no `--leave-ids` in that state.

**Cause.** `crates/book/src/engine/preparing.rs` bars the whole wallet while any account cannot be bound to its book. `src/commands/moving/mod.rs` makes such an account by itself, as `first_rekey` takes the key away and names no book.

**Fix.** The adoption no longer waits for every key (`init/adoption.rs`). The owner's key signs for its own accounts that lack theirs, and any other account that cannot be bound is left out.
The move then funds an account only once the head shows it bound to a book that has adopted the old head (`moving/binding.rs`). If a wallet has run on the journal, the move takes the word that an engine has left there (`adopter.rs`), and binds its accounts by a `Rekey`.
A standby leaves that word once it has read the adoption, which a model tester found missing.
Otherwise the move stops before its deposit, where it used to warn.

| Option | Verdict |
|---|---|
| `first_rekey` names the book | It leaves a book whose own account has no key, and another owner's account. A bound account whose book has adopted nothing is no safer. |
| A command refuses an account that has moved | It cannot find a signpost without the old head's id. |
| The move looks in the book's links for a note that names the old head | Our first version. A model tester wrote such a note with a stolen key, and the move bound the firm's other account to that book. It also refused a second owner once the first links were gone. |
| The engine adopts while it is barred | One bar hides the others, and the book's own key can still be missing. |

**What it cannot do.** Nobody can bind an account without its key or its owner's. No move has funded such an account, and it is as it was before any move. `wallet init` has no owner's key, so it warned of one. That left [a loss](an-unbound-account-pays-an-old-id-again.md), and since 0.10.0 no account is left out.

**Cost.** A move stops if its wallet would be barred, as by a thief's book at another owner's account. That owner then moves first, or the account leaves the file.
The thief of a former address can do the same, as it could always bar the wallet. That address must then leave the file, and the next run makes the journal again, which would otherwise go on listing the thief's book. This too is [open](a-former-keys-thief-blocks-a-move.md).

**Tests.** `an_account_with_no_key_lets_no_command_pay_anothers_old_id_again`, and `tests/processes/wallet/keyless_moves.rs`.
