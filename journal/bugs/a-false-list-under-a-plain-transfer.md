# A false list had a plain transfer spend another address's money

**Found by:** A model tester, on real processes.

**How it showed:** A member listed one sub-account's entries as another's, and `pay` or a library's `Wallet` spent them.

**Cause:** A plain transfer names entries and no address, and one key signs for many addresses.

**Fix:** The signer spends an entry only with the body that made it, which hashes to the entry's id. Members serve those at `/v1/addresses/{address}/origins`, from the address's feed and, for a deposit, from the main ledger. Entries with no proof are passed over.

**Other options and wrong guesses:** A link would name the address, but binds the account to a book. An index of makers would change the format of history, so the route reads the feed backwards.

**Cost:** One more request a payment, which is slow for an old entry of a busy address. With no id, money cannot be spent at another firm's member whose history of it is gone, that runs 0.8.0, or that has no ledger while the entry is a deposit's.

**Tests:** `an_entry_that_is_listed_at_another_address_of_the_same_key_is_not_spent`, and `clients/cases/origins.json` in each language.
