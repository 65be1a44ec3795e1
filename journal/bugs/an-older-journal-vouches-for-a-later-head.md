# An older journal vouches for the readers of a later head

**Open.** Income can go uncredited. No fix has been tried.

**Found by** a model tester, on real processes.

**How it showed.** A firm left its first head with all read. In the second, a customer paid 777 while the wallet was down, and the journal was lost.
For the third, `wallet init` got the second head's archive and the first head's journal, and asked for no `--credited`. The reader then got no 410, and the webhook no gap. With the archive alone, the command refuses.

**Cause.** `require_all_credited` in `crates/wallet/src/init/credited.rs` takes the settlement and all evidence from the journals whenever there are any, though an archive is of a later head.
`earlier_heads` in `init/heritage.rs` then fills `Backlog::finished` from the first head's facts.

**Fix to try.** Count a journal as evidence only if its head is the one that settled last. Older ones still give their ids.

**A lead, from reading.** `possible_pockets`, and `last_keys` in `revived_keys.rs`, also go by the journal's head.

**Test.** `a_journal_does_not_speak_for_the_readers_of_a_later_heads_archive`, expected to fail.
