# An account was first used while it moved to another book

**Found by** a model, by reading. The test then paid an id twice on real processes.

**How it showed.** An account was bound to a book, and had never paid. `rekey --book` saw that. A wallet paid from the account before the change was saved, and the new wallet paid that id again.

**Cause.** The old book could take the account's links between the check and the change.

**Fix.** The command checks again once the change is saved, when that book can take no more of them. `rekey` then takes the change back. `send` has no key, so it fails and gives the command for that.

**Cost.** A change from another account's book takes one more transfer, and reads the books twice.

**Not chosen.** The head cannot make a change of book depend on another book's tip. Taking the key away first would need two more signed changes, which a prepared file cannot know.

**Left.** A run that is killed between the change and the second check leaves no trace, so the next one succeeds.

**Test.** `an_unused_account_goes_back_to_its_book_if_a_wallet_pays_from_it_during_the_change`.
