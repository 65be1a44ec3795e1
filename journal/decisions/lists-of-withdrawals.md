# Lists of withdrawals

**The problem.** A certificate must fit one ledger transaction, so 64 withdrawals can be unpaid, and a lane that is alone gets 49 to 56 of those places. Each place is taken for about 13 blocks.
At 20 s a block that is under 800 an hour, and a firm that pays wages wants 50,000.

**The roofline.** With 100 withdrawals in each of 52 places, and 13 blocks a turn (one for the `Sync`, one for the `Payout`, ten until that is final, one to fill the places again), it is 72,000 an hour.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| More unpaid places. | The largest `Sync` nearly fills its 16 KiB already. |
| The wallet withdraws the sum to its own ledger address, and pays out from there. | It needs fees and a hot key on the ledger, and a second way of paying once, through rollbacks. |
| The head sees a plain withdrawal to a hash, which only the list can spend. | No change to the head at all. But feeds and statements would not show who was paid, a replaced key would be paid, and only the wallet would have the list. |
| A new kind of item among a certificate's unpaid. | Clean, but it changes every reader of certificates in three languages, the exit kit and the towers. |
| **The unpaid entry of a list has the form of a sub-account, which no withdrawal can pay.** | Chosen. Certificates keep their encoding, and grow by at most 4 bytes a place. |

Three smaller choices kept the rest of the system as it was.

- **The ledger tells a head that a withdrawal is paid only once every list up to it is.** So every rule of finality in nodes, wallets and commands holds unchanged, and the head's state keeps each list for just as long as anyone needs it. It costs one block a turn.
- **The hash is of the list as it was ordered, and replaced keys are a mask beside it.** Otherwise the payer's own reports would not be enough to claim a list when every node is gone.
- **A withdrawal joins a list only if it asks to.** The receipt of a list shows all of it, and an exit kit cannot pay one. A default would have weakened two promises for callers of 0.7.0.

## What went wrong

- I told the head what was paid before the ledger's record had the new header, so plain withdrawals were never reported. An old test of the ledger's events caught it, and so did a mutant that survived.
- Both kinds of statement named a payment by its transfer, so all lines of a list would have had one id. They now go by transfer and place.
- `wallet init --after` took every withdrawal of a settled head for paid. It now waits for that head's lists.
- A member has four working fuel entries, and so could have sent three lists a block. It now splits them as it pays, up to 24.

## Figures

`scripts/bulk_trial.py` withdrew to 20,000 new addresses from one member of five, at 20 s a block, and checked each entry on the ledger. Each of three runs took 1,001 s from the start of the command until all were final, which is 71,900 an hour.
That is the roofline. The build was the test profile, on four busy cores, as only the blocks set the pace. The wallet service was not timed, but has the same engine.

## Checks

The model builds lists by itself, and the simulator's audit demands that each place is paid once. Seven mutants are caught: five in the ledger and the guard, and two in the wallet.
The largest `Sync`, `Close`, `Contest`, `Settle` and `Payout` fit with 16 members, 8 assets and 64 lists.

## What is left

- A list is from one address, so withdrawals from many sub-accounts are not gathered.
- The workload driver makes no lists, so nothing has timed many heads that withdraw in bulk at once.
- A list that nobody has holds back the `final` of later withdrawals, although those are paid. That takes a head with no honest node left.
