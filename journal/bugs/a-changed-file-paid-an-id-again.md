# A changed file paid an id again

**Found by** a model tester, with real processes.

**How it showed.** A thief on the online machine brought two more files for a paid invoice. `sign` showed "once for the id" for each, and each was paid.

**Cause.** One had a coin of the thief's as its first input, which the ledger took for the payer's. The other named another address of the same key, which gives another mark.

**Fix.** The ledger looks for a twin under every input's address, from `Rules::V7` on. A prepared payment must be from its key's own address.

A file that names another ledger still gives another mark. `sign` shows that ledger's id, and has nothing to check it against. Taking the ledger out of the mark would free every id that has been paid.

**Cost.** Once this release has started a ledger, 0.10.0 cannot read its journal.

**Tests.** `a_strangers_coin_in_front_does_not_free_a_payers_tag` and `a_payments_id_is_marked_only_under_the_keys_own_address`.
