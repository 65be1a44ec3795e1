# The object store showed payments that were never saved

**Found by** a model tester, who cut the nodes off from the ledger under traffic, and then settled the head on its last saved snapshot.

**How it showed.** The store's folder verified as an archive past the settlement, and a statement from it gave the payee 72,000 that it never got.

**Cause.** Parts are made from certified rounds, and every finished part was uploaded.

**Fix.** The shell tells the store what is saved, and a part is uploaded only once its last round is. At the settlement, a part that reaches
past it is written again up to there. The old one is renamed to `.unsaved`, on the disk and, if 0.6.0 put it there, in the store. It is not deleted, as it shows what every member signed.

Copying only saved rounds into parts was rejected: a jump to a checkpoint drops the log, which may be the last copy of rounds that are saved
without this member knowing yet.

**Test.** `history::ends::the_store_shows_no_round_that_was_certified_and_never_saved`, in `tests/processes`.
