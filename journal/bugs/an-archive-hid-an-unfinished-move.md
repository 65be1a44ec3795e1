# An archive alone hid an unfinished move

**Found by** a model developer, by reading, and then shown on real processes. A move stopped after its mark, its journal was lost, and its head ended. The next move had only that head's archive. It succeeded, moved nothing, and took the account for one that had never paid an id.

**Cause.** A mark can be looked up only by the head that it left, and only a journal named that.

**Fix.** With no journal, and an account that has no signpost, both commands search the ledger's blocks for marks that name the old head. The move is then refused without `--arrears drop`, and the account's older ids are in doubt.

**Cost.** Such a run reads the whole ledger. An index of marks would need a change of the ledger.

**Test.** `an_archive_alone_does_not_drop_an_unfinished_moves_debts`, which failed before.

**What no rule can mend.** `wallet init --after` has no owner's key, so it leaves no mark, and it can write only to the journals that it is given. If a later command is given none of those, and skips that head, it gets the same bytes from the ledger, the old head and the new one as if there had been no such head. The promises already assume that wallets which share ids adopt each other's books.
