# An older journal vouches for the readers of a later head

**Found by** a model tester, on real processes.

**How it showed.** A firm left its first head with all read. In the second, a customer paid 777 while the wallet was down, and the journal was lost.
For the third, `wallet init` got the second head's archive and the first head's journal, and asked for no `--credited`. The reader then got no 410, and the webhook no gap. With the archive alone, the command refuses.

**Cause.** `require_all_credited` in `crates/wallet/src/init/credited.rs` takes the settlement and all evidence from the journals whenever there are any, though an archive is of a later head.
`earlier_heads` in `init/heritage.rs` then fills `Backlog::finished` from the first head's facts.

**Fix.** An archive is *lone* unless a given journal is of its head, or has followed that head. Each lone archive is checked as if it were given alone, beside the journals' own checks, and with one the new `Backlog` has no finished reader.

The same mistake had three more sites:

| Site | What went wrong | Now |
|---|---|---|
| `last_keys` | It read only the archive of the journal's head, so a key that the later head had replaced was good again. | A key is replaced if any archive shows that. |
| `unused` | An account with no book in one archive needed no `--credited` for any other. | That is noted for each head. |
| `lacking_in` | A later head's archive stood for an account's ids from before the journal's head. | Only a head that the journal followed does. |

`possible_pockets` also goes by the journals' head, and is right so: it serves only their checks, and a lone archive needs `--credited` wherever the account had a book.

**Option not taken.** Counting only the head that settled last. That drops the journals' checks of their own head, and heads need not settle in the order of their use.

**Cost.** `--credited` is needed in more cases, and `wallet init` reads each archive for its keys. A first key that one head replaced and a later one set again needs a `rekey`.

**Tests.** `a_journal_does_not_speak_for_the_readers_of_a_later_heads_archive`, and `tests/processes/wallet/lone_archives.rs`.
