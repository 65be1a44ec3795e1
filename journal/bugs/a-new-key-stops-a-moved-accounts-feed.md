# A new key before the wallet's first start stops a moved account's feed

**Open.** It came with [the fix of a revoked key's open feed](a-second-run-leaves-a-revoked-keys-feed-open.md). A move that is run again on the wallet's journal ends the wait.

**Found by** the author of that fix, after a model tester had shown the same for a later start.

**How it shows.** Two owners move their accounts, one after the other, each with a new journal of its own. The second then changes its account's key, and the wallet first starts on the first owner's journal. That account's feed asks for its owner's move, though that has run and no key has spent. If both moves had the same journal, the feed answers.

**Cause.** `hold_feeds_of_new_keys` in `crates/wallet/src/arrival.rs` holds the feed of any account with a new key that this journal does not show as checked. The wallet never looks in the head for the account's move.

**Test.** `a_new_key_stops_no_feed_of_an_account_that_has_moved_with_another_journal`, which is expected to fail.
