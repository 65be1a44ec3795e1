# A deposit was prepared from another head's address

**Found by** a model tester, on real processes.

**How it showed.** `deposit --from ADDRESS --prepare` locked the money in the head of its node, though the address named another.

**Cause.** `--from` was checked only on the way to the journal, which a deposit with no id and no key does not have.

**Fix.** Every deposit checks it.

**Test.** `no_deposit_is_prepared_from_an_address_of_another_head`.
