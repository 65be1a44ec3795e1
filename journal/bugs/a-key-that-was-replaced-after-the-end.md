# A move trusted a key that was replaced after the old head had stopped

**Found by** a model tester, on real processes. After `rekey --only ledger`, the move paid all balances to the revoked key. After a `rekey` in the new head, it did not look for early spends, and a webhook credited 5,000 that the thief had taken back.

**Cause.** Only the old head's record said whether a key was replaced, and a head that has stopped takes no change.

**Fix.** An account gets no key if the ledger has revoked its last one, or the wallet's file has a newer one. The check for early spends also runs if only the new head has replaced the key. `wallet init --after` asks the ledger too.

**Options.** Setting the file's key would save a step, but the file may be stale and name a stolen one.

**Cost.** One question to the ledger for each account, and a `rekey` after such a move.

**Tests.** The three `a_key_that_only_the_…` tests in `tests/processes/wallet/unfinished_moves.rs`.
