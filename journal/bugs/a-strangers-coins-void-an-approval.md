# A stranger's small payment voided an approval during a restart

**Found by** a model, as a cost of [the trace of a take-back](../decisions/a-trace-of-a-take-back.md).

**How it showed.** In the simulator, a fuel key got 9 coins while its node was down, and the node came back with no approval. With 10 coins it kept it.

**Cause.** Any new entry of so few coins passes for the member's own trace, whoever paid it.

**Fix.** A stranger can pay the key, but cannot spend from it. So a trace is paid from the oldest working entry, and the log has the entries that could have paid for one. While all those are unspent, there is no trace.
It must be the oldest: fuel that came after a backup is unknown to it. We first went by the entries' heights, and a test showed that the faucet's all have height 0. So the log keeps them in the order in which they were seen.

**Options not taken.** A secret amount has only some thousand values, and does nothing in a view that dust has filled. Spending all working fuel at once would make an owed header borrow from the reserve.

**Second fix.** If the key's own fee landed during the same restart as a stranger's coins, the view was still that of a take-back. So a view now also lists the small entries that the key has paid to itself, and nothing else passes for a trace.
The first rule stays, for a ledger of 0.8.0 and for a key with over 64 such entries. Working out a trace's id from its payer would need no new ledger, but fails once that payer is younger than the backup.

**Cost.** While an approval stands, each change of the fuel key's entries adds a record to the log. A view has 5 more bytes, and 40 for each such entry.

**Tests.** The mutants `take-a-gift-for-a-trace`, `trace-from-any-fuel` and `overlook-who-paid`.
