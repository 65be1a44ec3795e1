# One peer could forge version 1 payers

**The problem.** A version 1 header covers transfer ids, and an id covers neither witnesses nor the addresses that paid. A member compared all peers' offers, but took what only one had on its word.
That peer could put its own key in a payer's place, and the member's feeds and statements then named it. [what-old-headers-cannot-show.md](what-old-headers-cannot-show.md) had concluded that no fix exists,
because it weighed only taking a round whole or refusing it whole.

**The rule.** Bodies count at once. A payer counts once all peers agree, or the transfer that made its input is held. Until then the round is unproven.

- All peers are enough, because the member itself has lost data, so the one honest member that the promises assume is among them. A peer that says that it lacks the round, or that is away after the head's end, has not agreed.
- An entry's id cannot be turned back into its maker's, so the proof is one pass over the held rounds, oldest first, once filling in has stopped.
- Nothing in a header proves who got a deposit. So a round with one, or that spends one, stays unproven if a peer lacks it.
- Unproven rounds are not offered, or a second new disk would hear the liar twice. They are not uploaded, because a node trusts its own store.

| How to show it | Verdict |
|---|---|
| A flag on each payment | The true payer's feed would still lack the payment, with nothing to put a flag on. Statements read whole rounds, which have no room for a flag. |
| Refuse the rounds | Look-ups and resends would lose answers that the headers do prove. |
| Start `history_from`, feeds and rounds after them, and name them in the status | Chosen. Every reader already knows how to treat history that starts late. |

**A copy must not lower what is held.** Peers are also asked for rounds that only give errors, on the disk or in the object store. At first a copy that one peer lacked marked those rounds unproven for good, and then replaced the sound part. Such a copy is now refused, and the node waits for its own. Likewise a proven copy lifts no mark while the unproven part may still come back.

**Cost.** If one of three members has pruned its version 1 history, a new disk's feeds start after the last such round that touches a deposit. Before, they reached back on one peer's word.

**Tests.** `sync::filling::tests` in `crates/head`.
