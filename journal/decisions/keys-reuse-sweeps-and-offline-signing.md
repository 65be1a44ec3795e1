# Reused keys, sweeps and offline signing

The choices here were reasoned, and then checked by process tests. No alternative was built, and nothing was timed.

## Reused keys

Each guard works out its reserve from all of the fuel key's entries, so two heads with one key both count the same 12 dispute fees.
A shared head key forges nothing, as every signature covers its head, but one theft stops both heads. A shared funds key is normal.

| Where to learn of reuse | Verdict |
|---|---|
| A mark in or beside the key file | Reuse mostly comes from copying a folder's keys, maybe to another machine, which leaves a mark behind. A mark would also refuse a manifest that is made again before its head ever opened. |
| The ledger refuses the `Open` | It would leave no gap, but changes a rule of a chain that may hold such heads already. |
| Ask the ledger, which has every open head's manifest | Chosen. Nobody can frame a key, as an `Open` needs each listed member's signature. |

A node whose head has opened must start whatever its keys, or nobody would guard its money. For the same reason a silent ledger brings only a warning.
Two heads that are both still unopened are not caught, so the guard keeps its care for a shared fuel key.

## Sweeps

A sweep keeps no journal: all its transfers pay the new address, so any mix of runs is right.
One spent input kills a whole transfer. Online, the next pass mends that, but offline it costs another trip to the key.
One transfer for each entry would be proof against it, with 128 times the signatures. So the 128 largest go alone, and the rest in full transfers.

## Offline signing

The signer cannot see what an input holds, or whose it is. It need not: a transfer must balance, so its outputs, deposit and fee are all that it can move.
`sign` shows just those, and refuses any other shape. It names both keys of each address, change and refund too, as a thief's account key under the right owner key looks harmless.

A deposit's id is the hash of its unsigned body, so the journal can record it at `--prepare`. `send` then needs no journal, and the next `--prepare`
asks the ledger whether the recorded one is dead.
