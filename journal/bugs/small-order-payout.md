# A stranger's head could make the ledger's blocks unreadable

**Found by** a model tester, reading the code.

**How it showed.** Once a head of liars had withdrawn to a key of small order, no client could parse that page of `/v1/blocks`, nor that head.

**Cause.** Parsing an address refuses such keys, to protect whoever types one. The ledger pays what a header says.

**Fix.** An entry's address is parsed whatever its key. Outputs, deposits and grants check the key themselves. Refusing such headers would have needed new rules, and left existing chains unreadable.

**Test.** `blocks_stay_readable_though_a_head_pays_a_key_that_anyone_could_sign_for`.
