# `configure` undid an operator's edits

**Found by** a model tester, who added a watchtower as the manual said: rename `node.toml`, and run it again. The new file named a replaced head key, and listed a leaked token again.

**Cause.** Every file was made from its template, so the only way to add a part was to lose all edits. The files of the wallet and the watchtower had the same fault.

**Fix.** A part adds its table or its token to the text that is there. An option that the file contradicts is refused. So is a file that has gone although a token shows that it was written, and a head key that the ledger shows as replaced.
The order of the writes tells a killed run from an edit: a part's secrets, the node's file, the part's file, and last the node's tokens.

**Not chosen.** Taking the renamed file for the missing one would keep the old recipe working, but an old backup looks just the same. A library that edits TOML was not needed for two kinds of addition.

**Cost.** The old recipe is refused. A later account, or a standby for an edited wallet, is added by hand. If the ledger is away, a restored key draws only a warning, and the node then halts as before.

**Tests.** `joining::additions`.
