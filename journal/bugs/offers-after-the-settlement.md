# Offers after the settlement

A trial from the docs closed a head with offers open. The ledger paid them to their makers, but every list still called them open, and statements closed short of the payout.
Lists, feeds and statements were all made from the last snapshot and its rounds, and the settlement is in none of those.

| Option | Verdict |
|---|---|
| A last round that returns them | A head that is closed by one member makes no more rounds. |
| Made-up movements in every feed, after the last snapshot | A wallet's feed is made from proven rounds only, and readers credit from it. These would rest on a member's word. |
| Count the return as part of the last snapshot | A head can lie idle for days before it ends. Monday's statement would then close without the money, and Tuesday's open with it. |
| **Lines after the last snapshot, with the settlement's time** | Chosen. The node lists such offers as `returned`, and asks the ledger for that time. Periods that meet have them once. |

A node's balance stays that of the last snapshot, because its feed must add up to it. A wallet's `/v1/balances` counts the return, because its statement must.
An archive has no time for the settlement, and no offer from before its first snapshot.

## "Nothing was paid"

`trade accept` compared the terms before it looked at the id, so a repeat with a typing mistake was told that nothing was paid, although the first run had paid.
The same words came with a conflict, a bad file and an address of another head. They are now used only where the book shows it. All else says "this run paid nothing", and `accept` names the order that has the id.
