# A move's second run leaves the feed of a revoked key open

**Found by** a model tester, on real processes.

**How it showed.** A wallet had two owners. The first one's move made the journal, and was then refused for lack of coin for fees. A thief with the other account's key paid 1000 in and out five times in the new head, and its owner revoked that key on the ledger.
The first move was run again, and the wallet started. That account's feed showed 5000 received, and its balance was 0. Without the refused run, the feed waits for its owner's move.

**Cause.** `follow` in `crates/wallet/src/moving.rs` returns early for a journal that exists, so the keys in `EarlierHeads::due` stay those of the first run, and `FeedStart::get` sees no replaced key.
The loop over other owners' accounts in `src/commands/moving/mod.rs` goes by the present `last_key`. It skips the search for early spends, and counts on the feed to wait.

**Fix.** Each later run writes what it knows into the journal (`note_later_run`): a changed key, which holds the feed until it is checked again, an account that was added, and `--credited`, which had never reached the `Backlog`.
That also covers a second key that is stolen after a run has set it. Two more ways to the same loss are closed:

- A check that found an early spend refused the move, but left open a feed that was open. It now holds the feed, and a running wallet notices, as it looks at the file's inode and time for each page.
- With no second run at all, the feed was open though the wallet's file had a new key. At the wallet's first start, that now holds it too, until its owner's move. We first did so at every start, and a model tester showed that an ordinary change of key then stopped the feed of an account that had moved with another journal.

**Cost.** One `stat` for each page of a feed. If a second owner changes a key between the first owner's move and the wallet's first start, that feed waits for another run, which is [an open bug](a-new-key-stops-a-moved-accounts-feed.md). A running wallet takes up a later `--credited` at its next start.

**Tests.** `a_second_owners_feed_waits_if_its_key_is_revoked_between_two_runs_of_a_move`, and `tests/processes/wallet/repeated_moves.rs`.
