# What answers tell a limited token

## The problem

An entry's id follows from its transfer's id. So a customer who was paid once could name the payer's change as an input, get
`input_spent` with the next transfer's id, fetch that receipt, and go on from there. A trial of 0.5.0 read other people's wages this way.

Going through the other routes found two more leaks. Amounts are checked before witnesses, so `unbalanced` against `bad_witness` tests a
guess at a stranger's entry. And a receipt under a version 1 header shows every firm's total.

## Options

| Option | Why not, or why |
|---|---|
| Leave out `spent_by` | Clients need it to call a rejection final. The test of amounts stays. |
| Only close others' receipts | The chain of spends, and when each happened, stay open. |
| Check witnesses before amounts | That order is a rule of both ledgers, and keeps a rejection independent of witnesses. |
| Check who has each input before submitting | Every good payment would wait for the read barrier. |
| **Check after a failure, and answer `input_missing`** | Chosen, with others' receipts closed. A saved transfer costs nothing more. |

`bad_witness` was the first choice of mask, as it is the true answer for a stranger's unspent entry. But beside an input that never existed, the
unspent entry gives `input_missing`, so the pair would still have told spent from unspent.

The member reports the first spent input. So with a spent entry of the token's own, only the inputs before it are checked: checking those after it
would tell whether they are spent.

## Three side channels

A second reading found these. Each came from a mask that was a fixed answer, where the answer for a missing entry varies.

| Leak | Mend |
|---|---|
| A look-up gave the reason that a round logged, which tests a guess at an amount | An id does not name its inputs, so every failure looks up as a random id does |
| Where history is gone, a spent entry gave `history_gone` and an unspent one `input_missing` | The mask is the answer to the same transfer with random inputs |
| A cursor had a payment's position in its round | It counts the address's own items in that snapshot |

Encrypting the position was dropped, as cursors must be the same at every member. Cursors that readers stored under 0.5.0 must go on working, and
taking any position would let a token find its own by halving. So the old form is taken only where it names one of the address's items exactly.
A token could still find that by trying every position, at one request each.

| Option | Verdict |
|---|---|
| Refuse the old form | Every reader with a stored cursor would stop at the upgrade. |
| Round it down to the snapshot's start | Items would come twice with no warning, and be credited twice. |
| Allow one wrong guess | It leaks a little at each restart, and needs state for each token. |
| **Take it only for snapshots from before the upgrade** | Chosen. 0.5.0 gave those positions to any token, so a guess shows nothing new. |

A node notes that snapshot at its first start. A new head or a new disk notes none, and its error says how to go on.
