# Commands went by a manifest that was only announced

**Found by:** Two model testers, on real processes.

**How it showed:** In a head's second amendment, `pay`, `rekey` and `statement` failed or hung from the announcement of a new key until the turn. After a close at that step, `statement` failed for good.

**Cause:** A command with an outdated file asked for the newest manifest, and used that as if its user had given it.

**Fix:** It gets the one that the ledger or the member's certificate shows in force.

**Other options and wrong guesses:** The ledger's word alone is behind just after a turn. The first fix asked for a kit, and a model tester found that limited tokens then missed the turn. They now go by the proof of a record. Wallets and watchtowers keep one `KnownManifest` all their lives, and so never made this copy.

**Cost:** One more request while an amendment is announced.

**Tests:** `a_limited_token_changes_a_key_after_a_turn_that_the_ledger_has_not_seen`, `commands_go_by_the_manifest_that_is_in_force`.
