# Paying on the main ledger

## The problem

A model tester found that no command paid on the main ledger. Only the simulator's faucet could fund a fuel key, and after a head ended each old fuel key kept over 1.1 million coins.

## Once for each id

| Option | Verdict |
|---|---|
| A journal of signed bytes | A lost journal, or a second machine, pays again. |
| A marker output of one coin, which the command looks for | Needs no new rule. But two runs can both look first, and two prepared files can both be sent. |
| A tag that the ledger checks, as for deposits | Chosen. It reuses the deposits' index. |

Only the last was built. With the id required, the command needs no journal at all, and a new try is always safe. So its loop is one rule: if nothing under the id is in a block or on its way, sign and offer a payment.
The tag is in the signed body, as a payment always has an output. It is hashed apart from deposits' tags, so a payment never shows in a deposit's look-up.
The look-up has a route of its own, because an older ledger would have answered "none" at the deposits' route, and then taken every repeat.

Checking only new offers was not enough. A rollback can make the ledger forget a first try, a second is then taken, and whoever kept the first one's bytes puts it into a later fork.
So forks and returning transactions are checked too. With the mutant `rollback-repeats-payment`, both tries are paid in all four such cases of `crates/ledger/tests/rules/tags.rs`.

## Old fuel

The ledger lists members' keys until their head settles, but that alone leaves three holes.

- It does not know a watchtower's key. So `--old-fuel` takes the head's manifest, and wants that head settled.
- Fuel still pays for pages after the settlement. So it waits for those too.
- A rollback can undo a settlement or an amendment, and requeue the payment. So the command waits until the block at which it looked is final. That costs 10 blocks also for a head that ended long ago, and is one rule for every case.

The first version let any key go if the manifest's head had never opened. But a firm makes its next head's manifest while the old head is still closing, and `--manifest` defaults to the folder's file. That slip would have emptied the old watchtower's key.
Now only a key on a card passes that way, and a `manifest.json` beside the key must be of the same head. A watchtower's key in a head that never opened is emptied by naming the amount.
