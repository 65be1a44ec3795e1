# A thief could hold off the revocation of its key

**Found by:** A model tester, on real processes, in the first version of [revocations](../decisions/revoking-a-key-on-the-ledger.md).

**How it showed:** For 3 coin a block, a thief kept `rekey` from succeeding on an empty ledger. With no coin at all, 8,000 free revocations held a signed file back for about 1,000 blocks.

**Cause:** A paid revocation displaced the free one, as both had the key entry as an input. It spent the account's coin, for which the thief then outbid it. And the owner's signature covered the fee, so an offline file could not bid.

**Fix:** Copies stay in the queue side by side, and the account's coin never pays. The owner signs only the bare body, and any key can add a fee: `send --fee-key`.

**Other options and wrong guesses:** Giving free ones all unsold room only shortens the wait, as the spammer refills the queue, and it lets the state grow by about 95 MB a day for nothing. The owner's key now stands among the witnesses of outputs that it has not signed. A move's marks go by that, so those outputs may have no reference.

**Cost:** Under spam, somebody needs one fee's worth of coin on the ledger.

**Tests:** `a_bid_that_is_taken_back_takes_no_other_revocation_with_it`, `the_owners_signature_on_a_revocation_is_good_for_nothing_else`, `a_file_that_was_signed_offline_has_both_halves`.
