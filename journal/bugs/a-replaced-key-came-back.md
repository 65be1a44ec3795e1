# A replaced key spends in the next head, and on the main ledger

**Found by:** A model tester, reading the code. Another then showed it on real processes.

**How it showed:** After `wallet init --after`, the old key took 300 in the new head. It also took 500 that reached its address on the main ledger.

**Cause:** The first key is part of the address, and a `Rekey` holds in one head.

**Fix:** `init --after` refuses such an account until the new head shows another key. **The main ledger's half is open.**

**Other options and wrong guesses:** No command or head can mend that half. The ledger judges a spend by the entry's address and the witnesses alone, and those are the same before and after a `Rekey`. Sweeping the address from a daemon only races the thief, and needs the owner key online. The one fix is a new ledger rule: an owner's operation that revokes a key, kept in the ledger's state and undone by rollbacks. `rekey` would then need the ledger, a fee and 11 blocks, would end the key in the owner's other heads' withdrawals too, and every node would have to read the new operation. That was not built. Withdrawals and refunds already avoid the address, so only an outsider's payment on the ledger is exposed.

**Cost:** `init --after` needs a member of the new head for such an account.

**Tests:** `no_journal_is_made_that_would_call_a_paid_id_failed`. Expected to fail: `a_replaced_key_spends_nothing_on_the_main_ledger`.
