# A move's second run leaves the feed of a revoked key open

**Open.** A firm can credit money that it does not have. No fix has been tried.

**Found by** a model tester, on real processes.

**How it showed.** A wallet had two owners. The first one's move made the journal, and was then refused for lack of coin for fees. A thief with the other account's key paid 1000 in and out five times in the new head, and its owner revoked that key on the ledger.
The first move was run again, and the wallet started. That account's feed showed 5000 received, and its balance was 0. Without the refused run, the feed waits for its owner's move.

**Cause.** `follow` in `crates/wallet/src/moving.rs` returns early for a journal that exists, so the keys in `EarlierHeads::due` stay those of the first run, and `FeedStart::get` sees no replaced key.
The loop over other owners' accounts in `src/commands/moving/mod.rs` goes by the present `last_key`. It skips the search for early spends, and counts on the feed to wait.

**Fix to try.** `last_key` can change between runs, so each run should rewrite the keys in `due`, and drop each changed account from `checked`. A running wallet caches its `FeedStart`, so it must notice that too.

**A lead, from reading.** `--credited` on a later run never reaches the journal's `Backlog`, by the same early return.

**Test.** `a_second_owners_feed_waits_if_its_key_is_revoked_between_two_runs_of_a_move`, expected to fail. Its first run stops by `--timeout 0`.
