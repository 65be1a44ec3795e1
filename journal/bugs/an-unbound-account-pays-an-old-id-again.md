# An account that could not be bound pays an old id again

**Fixed in 0.10.0.** It is what [an earlier fix](an-account-with-no-key-holds-up-the-adoption.md) left. A warning was all that guarded it.

**Found by** the author of that fix, and then shown on real processes.

**How it shows.** An account has paid an id in the old head. In the new head it lacks the key that the wallet's file has, while `wallet init --after` or another owner's `wallet move` runs. Both warn, and succeed.
The account then gets that key, and somebody pays into it, before its own owner has moved it or the wallet has started. `pay --id` from it pays the old id again. If it had its key during `init`, the command refuses.

**Cause.** Binding an account to the book takes its key or its owner's, so `crates/wallet/src/init/adoption.rs` left it out. To a command, an account with no book has paid no id.

**Fix.** No account is left out. `wallet init --after` succeeds only once the head shows every account bound to a book that has adopted the old ids, and otherwise takes its journal away again.
A move checks the other owners' accounts before it places its marks, without which no wallet starts, and checks every account again before its deposit.

The same hole had four more routes, each of which also ended in success:

| Route | Now |
|---|---|
| No member answered, or the head was stalled. | No journal. |
| The head had no room for an account's record, so the engine went on with it unbound. | The records decide, and not the engine's standing. |
| `init` was killed between the journal and the adoption. A second run said that the folder was not empty. | A file marks the journal until it is bound. No wallet starts on it, and the next run makes it again. |
| `--after` named a journal of the same head, whose accounts were being replaced. Nothing was adopted until the wallet started. | It binds as well. |

The wait used to end after 10 s, which was harmless while it only led to a warning. With a large archive it would now refuse for ever, so it goes on for as long as pages are read.

| Option | Verdict |
|---|---|
| Refuse a move before it does anything | Two owners whose keys were both replaced would each wait for the other. After the move has set its own keys, the other owner's run passes. |
| Adopt before the marks, so that no failure leaves a journal that starts | A plain `wallet init` would then find a book that a service has begun, and run in a head that no mark names. |
| Adopt on the journal's draft, and need no marker | The engine gives its store 2 s to close, and the draft would be renamed under it. |

**Cost.** A wallet with several owners must first move the one whose account lacks its key. Within one head, the old book must be closed before `init --after`, and no longer after it.

**Tests.** `keyless_moves.rs`: `init_makes_no_journal_until_an_account_has_its_key` and the five after it. The route with no room for a record has none.

**Found afterwards** by a model tester, where this fix met others:

| Route | Now |
|---|---|
| An account joined the file, and `init --after` was run again. It succeeded, as the folders were the same, and a command then paid that account's old id again. | The record of the first run has its accounts. |
| `init` was killed, and release 0.9.0 then ran on the marked journal. The next `init` took that away, with its pending orders and readers. | A journal on which a wallet has run is kept, and opens. |
