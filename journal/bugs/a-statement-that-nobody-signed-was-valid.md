# A statement that nobody signed was valid

A model reviewer found that `statement --verify` exited 0, with `"valid": true`, for an account's statement whose proofs had been taken out.
Its snapshots, year and amounts could then be anything. Only `"signed": "nothing"` showed it, a value that was meant for ends with a version 1 header.

**The rule: success means that the thing was shown, and the result names what was not.**

| Option | Verdict |
|---|---|
| Allow a missing proof only where the header was of version 1 | Impossible offline. A manifest does not say when its head left version 1, and the forger chooses the snapshot's number. |
| Put version 1 proofs into accounts' statements | They show every firm's total to the customer. |
| Refuse any end without a proof, but for a head's start | Chosen. It removes the third value of `signed`. An old account's statement can still run from 0 to a later header. |

Looking for the rule's other sites gave three more:

- A proof was accepted beside an end with no `time`, and the lines' times then had no upper bound.
- A statement from snapshot 0 to snapshot 0 needs no proof, and could carry made-up `returned` and `offer_ended` lines that cancel out.
- With its proofs left in, an account's amounts can still be multiplied, as the members sign no account's balance. No offline check can see that. The result now lists it under `unproven`, with the lines, the payout, and whether the last snapshot was saved.

`archive verify` already said whether it had `replayed`, and `receipt verify` gives no `outputs` without the transfer.
