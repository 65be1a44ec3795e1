# A replaced key spent in the next head, and on the main ledger

**Found by:** A model tester, reading the code. Another then showed it on real processes.

**How it showed:** After `wallet init --after`, the old key took 300 in the new head. It also took 500 that reached its address on the main ledger.

**Cause:** The first key is part of the address, and a `Rekey` holds in one head. The ledger judged a spend by the entry's address and the witnesses alone.

**Fix:** `init --after` refuses such an account until the new head shows another key. The ledger takes an owner's [revocation](../decisions/revoking-a-key-on-the-ledger.md), and `rekey` and `send` succeed only once that is final.

**Other options and wrong guesses:** The ledger's half was first listed as a limit that no rule could mend. That is true only of rules in heads and commands.

**Cost:** `init --after` needs a member of the new head for such an account. `rekey` needs the ledger, and ends about 11 blocks later.

**Tests:** `no_journal_is_made_that_would_call_a_paid_id_failed`, `tests/processes/revoked_keys.rs`, and `crates/ledger/tests/rules/revocations.rs`.
