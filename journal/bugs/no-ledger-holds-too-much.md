# The hold `no_ledger` has two faults of its own

**Found by** a model tester, on real processes.

**How it showed.** The `status` and `close` of 0.8.0 cannot read a status that has it. And a group whose only node with a lease cannot lead does not close by itself.

**Cause.** 0.8.0 reads `close_held_by` as a closed list. The hold goes by the leader's own lease.

**Fix.** None yet. The hold needs a field of its own, and must count a mate's lease.

**Cost.** The operator needs the new command, and may have to order the close.

**Tests.** None yet.
