# A wallet whose journal is old or lost

**Problem.** The journal was the only record of which ids were paid. With a backup restored, a test against real members
sent a paid id again, and the wallet paid it. Members treat every start as a recovery, and the wallet did not.

## The design

The choices were reasoned out. No rival was built.

| Choice | Instead of | Why |
|---|---|---|
| A hash of the id in the reference of the change, where a nonce was. | The payee's reference, or a new field | The reference is the caller's, and the encoding is fixed. Only the account's keys can make a transfer that spends from it, so a mark cannot be forged. |
| A payment with no change spends an entry that a marked merge made for it. | Keeping a unit back | A whole balance must stay payable. Most such payments needed that merge already, for a nonce. |
| Every start merges all the account's entries. | Reading history and going on | A forgotten transfer may wait in a stalled head, and be saved after the read. Waiting for it to expire takes 180 blocks. |
| The journal lists the entries that it holds. If all are unspent, it needs no history. | Always reading the feed | A busy head's history turns over quickly. Every long outage would need an operator, although the journal was sound. |
| Money from outside is spent only after a held entry has moved. | Spending it at once | The largest entry is spent first, which is usually the newest top-up. An old journal would find its own entries untouched, and take itself for the newest. |
| The bookmark follows the member's status. | Following the feed while running | A running wallet knows its own payments, and the feed reads the whole head's rounds. |
| An id that ends unsigned is marked by a merge, after the answer. | Answering after the merge | `insufficient_funds` and a cancellation must work on an empty account and in a stall. The price is a short time in which a lost journal forgets such an ending. |
| A gap stops the account until `accept-gap`. | Reading what is left | That would be a guess. A new journal in an old head is stopped too, as it looks just like a lost one. |

Two ideas were dropped as unsound. A file's inode or change time shows a copied journal, but not a disk rolled back to a
snapshot. A beacon entry that moves every second misses the payments since it last moved.

The promise checker then found three faults, by restoring journals under load:

- The manual had the operator list only the gap that the message named. Members prune on meanwhile, and the next start skips
  to wherever history then begins. In 5 of 6 runs an id just past the named gap was paid twice. The list now runs to the present.
- An id was cancelled, forgotten before its mark, and paid. A backup with the cancellation then said `cancelled` for good.
  A payment in history, or in the operator's list, now outranks the journal's own unpaid ending.
- After a gap, a signed payment whose inputs were spent in it stayed `pending`, as no member could prove it dead, and its
  change held up the queue. The bookmark now stays behind open payments, so one that the search does not find is dead.

[Later work](wallet-gaps.md) closed the holes that were left: stored acceptances, journals from 0.1.0, and payments with no change.

## How it is tested

`restore_tests` runs the engine against a model of the head. One test draws restores, delayed transfers, cancellations,
incoming money and pruning from a seed. Two tests with real members restore, lose and outdate a journal.

## What it costs

One run of each: the dev profile, 3 members, 32 shared cores, and `examples/load.rs` at 5,000 a second for 8 s on 1,024
connections. The new wallet took over the journal of 0.1.0, which was killed with payments open. No id was paid twice.

| Wallet | Saved a second | p50, ms | p99, ms |
|---|---|---|---|
| 0.1.0 | 4,989 | 5.3 | 7.5 |
| With marks and held entries | 4,982 | 5.6 | 9.1 |

After a kill, its first payment took 16 ms. With an empty journal it answered after 1.7 s, having read back 80,000 payments.

## A journal that had met an unlisted sweep

Release 0.7.0 kept an unlisted former address's ids apart, and refused them. The import drops those, and reads the sweep again from history.
But the journal still vouched for that history if it was gone, so the sweep was never seen, and a real journal of 0.7.0 paid an old id again.
Such a journal now vouches for nothing at that address, and older orders are refused as `pruned`. The cost is that a stranger's sweep, if never dismissed under 0.7.0, makes orders need a `created_at` too.
