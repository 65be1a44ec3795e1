# Readers of a deposit used up a node's open files

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** With a limit of 1,024 files, 508 clients asked for `/v1/deposits/ID` while the ledger paused. The node ran out of files, and halted.

**Cause.** Each such request opened a connection to the ledger, where the limit on connections allows one file for each client.

**Fix.** Calls to the ledger take turns: two at once for a token, and four in all. A request that gets no turn in 5 s is `busy`.

**Test.** `readers_open_only_a_few_connections_to_a_silent_ledger`.
