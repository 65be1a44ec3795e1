# A stranger's small payment voided an approval during a restart

**Found by** a model, as a cost of [the trace of a take-back](../decisions/a-trace-of-a-take-back.md).

**How it showed.** In the simulator, a fuel key got 9 coins while its node was down, and the node came back with no approval. With 10 coins it kept it.

**Cause.** Any new entry of so few coins passes for the member's own trace, whoever paid it.

**Fix.** A stranger can pay the key, but cannot spend from it. So a trace is paid from the oldest working entry, and the log has the entries that could have paid for one. While all those are unspent, there is no trace.
It must be the oldest: fuel that came after a backup is unknown to it. We first went by the entries' heights, and a test showed that the faucet's all have height 0. So the log keeps them in the order in which they were seen.

**Options not taken.** A secret amount has only some thousand values, and does nothing in a view that dust has filled. Spending all working fuel at once would make an owed header borrow from the reserve.

**Still open.** A view does not say who made an entry. If the key's own fee for other work lands during the same restart as a stranger's coins, the view is that of a take-back, and the approval goes.
`an_approval_outlasts_a_restart_with_both_a_strangers_coins_and_its_keys_own_fee` is expected to fail. It signs that fee itself, in the node's place.

**Cost.** While an approval stands, each change of the fuel key's entries adds a record to the log.

**Tests.** The mutants `take-a-gift-for-a-trace` and `trace-from-any-fuel`.
