# `send` never finished a change of key after a settlement

**Found by** a model tester, reading the code.

**How it showed.** The head's half was saved, and the head settled. Each rerun said "Run the same command again", and never revoked the key on the ledger.

**Cause.** It shows the present with a fresh nonce, which a settled head rejects.

**Fix.** The ledger's settled header then stands for the present.

**Cost.** None.

**Test.** `a_file_is_finished_after_its_head_has_settled`, which failed before the fix.
