# A watchtower whose start hung on one file never contested

**Found by** a model developer, in [an audit](../decisions/audit-of-syncs-and-disputes.md), and then shown on real processes.

**How it showed.** A watchtower restarted while reads of its `lease` file hung. Its node was down, and a peer closed with an old kit. The head settled without a saved payment, though vault and kit were sound.

**Cause.** The start read the token, kit, vault and lease one after another, and only then began to guard. A node had been given an early guard for this, and a watchtower had not.

**Fix.** After 2 s a guard runs beside the start, on the ledger's thread. It reads the kit and the vault on a thread each, verifies what it finds, and ends when the start does. It acknowledges nothing.

**Tests.** `a_watchtower_whose_vault_hangs_at_its_start_contests_with_its_kit`, and the same for the kit and the token. With the early guard taken out, all three fail, as no contest comes. **Cost:** none in a usual start.
