# Assets and offers in the state

**Problem.** The state held only the coin. Each asset must add up by itself in balances, owners' totals, leaves and headers. An entry's record fills its cache line, and images of versions 1 and 2 must still open.

## Where the asset is kept

| Option | Verdict |
|---|---|
| In each entry | It has no room, and listing one asset would walk the others' entries. |
| In each address's record | An owner then needs a total and a leaf for each asset, and listing its addresses in one asset walks the rest. |
| One whole book for each asset | An input's id does not tell its asset, so a look-up could try eight indexes. |
| In the owner's record, one for each of its assets | Chosen. All that is below such a record has one asset, and the record is exactly one leaf. Lists, cursors, sub-accounts' sums and earlier pages needed no change. |

An image puts the asset above the 32 bits of the leaf's number, so the coin's items keep their bytes. Members used to be known by having the first slots. A record now names its member's place.

## Where offers are kept

An offer counts in its maker's total, and in no balance. My first plan was a second record for the address, which would hold its offers. Every listing would have had to pass over those,
and the terms needed a table of their own anyway. So offers are apart, in a persistent map, which a checkpoint freezes for the price of a pointer. A look-up tries it only after the entries.

By the sizes of its parts, an open offer takes about 500 bytes of memory, where an entry takes 80. Both take one entry's room.

## What the random rounds found

The model and the state differed once: a transfer that is no link, spends an offer and lacks its maker's witness had two possible reasons, and each gave the other.
A test that empties a head also stopped ending. Its makers were bound to closed books, and so could not take their offers back until a `Rekey` gave them another. That is the rule as meant.
