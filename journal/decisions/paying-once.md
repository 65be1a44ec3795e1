# How a client avoids paying twice, or not at all

**Problem.** A payment whose answer is lost may or may not be saved. Building it again picks other
entries, and both can be saved. These choices were reasoned out and then tested on real processes with
a paused member, a timeout and a killed command. No rival design was built.

| Choice | Instead of | Why |
|---|---|---|
| Every answer is HTTP 200, with an `outcome`. | 202, 422 and 503 by outcome | Gateways and proxies treat an error status as "it did not happen". For `refused` and `unknown` that is false. |
| A request that times out says `unknown`, unless the member has said `pending`. | Always `pending` | `pending` promises that the transfer is on disk, and the server cannot know that. |
| The command journals the signed bytes, keyed by the payment's details, until it has printed a final outcome. | Requiring an id | A person presses the up arrow and Enter. That must be safe with no flag. Scripts can name payments with `--id`. [A late run](../bugs/an-ids-scope.md#a-payment-with-no-id) is not taken for a retry. |
| A second run of the same payment fails while the first holds its lock. | Waiting for the lock | The waiter would find the first finished, and pay again. |
| The wallet puts 16 random bytes in the last output's reference, if that is empty. | Nothing | Two equal payments built from the same entries have one id. Both would be told `saved`, and one be paid. Coin selection leaves change when it can, so the payee rarely sees those bytes. |
| A named payment's journal keeps its snapshot number. | Asking the member again | Members prune history, and then can only say `unknown`. |

**No place for the bytes.** Two payments with no change, one payee and one non-empty reference, built in
the same block, were still one transfer. Such a payment now first moves its money to a new entry, which
costs a round. A second output would show the payee two payments, and a random interval has too few values.

**A wrong guess.** The first test expected every read to fail while a member is paused. Reads went on,
and rightly: with one seal missing nobody signs, so the last saved snapshot is still current. A read
fails only if the member has signed past it, or can reach no peer.
