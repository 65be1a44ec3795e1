# Serving books and sub-accounts

The head now keeps each account's key and book. A wallet needs three things from a node: the record with a proof, its own book from any point, and
feeds for sub-accounts. Before, a wallet with an empty journal read all of the head's traffic, because a feed cannot prove that it left nothing out.

## A record must be proven saved

The first sketch had the record's Merkle path and a certificate. That is not enough: a member that signs last can hide a certificate, show it to
a wallet, and let the head settle on the snapshot before. So the reply has a receipt's holds, and both kinds of receipt share that code.
Snapshot 0 has no holds, and counts as saved. The member assembles the proof, not the server, because in a group the leader answers reads, and a follower's history may lack that snapshot.

## The cursor of a book

| Option | Why not |
|---|---|
| A feed's cursor, `snapshot.position` | The journal would have to keep it beside `last`, and a liar could hand out one that skips links. It also shows a limited token the head's traffic. |
| A link's number | Links have none, so that a receipt shows no count. |
| Follow the chain, one look-up of the spent tip for each link | It needs no new index. But every link would cost a search of each index file, and the reading of a slice. |
| **The last link's id** | Chosen. One look-up of its tip finds the snapshot, and a new key in history's index names the book's slices from there. |

A missing spender can mean three things: the reader has kept up, the next link is in history that is gone, or the id is not in this book. History alone
cannot tell them apart, and would have told a wallet that had kept up that its book was gone. So the route reads the record first. In a stall it cannot, and then claims nothing.

The feed's pager and the book's are one, with a sieve for each. Indexes of earlier releases need no rebuilding: their rounds have no links or sub-accounts, and an account's hash is unchanged.

Measured on 3 cores of a loaded AMD EPYC machine, with two members of a lightly optimised build, in Borsh over HTTP, three times each. The head was idle, and the figures leave out the reader's checks.

| Book | Links a second |
|---|---|
| 300,000 links in a row, in 30 pages | 379,000, 491,000, 607,000 |
| 300 links, one in a thousand of the same traffic | 5,000, 5,400, 7,500 |

So the work grows with the book and not with the head, but a link that is alone in its slice costs 130 to 200 µs. It unpacks a block and decodes 128 transfers.
Decoding only the links would help. So would exempting this read from the pacing of old history while the head is busy. Neither was tried.

## Sub-accounts in the index

One key for an account and all its sub-accounts would have been the least code. But the account's own feed, and each of a million customers' feeds, would then read every customer's slices.
So a sub-account is posted under its exact address and under its account's sub-accounts, and the feed for all of them merges two keys.

## What old programs see

Leaving out sub-accounts' items seemed to be enough. It is not: the Python client of 0.7.0 parses every address in a feed, and takes one of a new kind for a reply that is not Headwater's.
A stranger could then stop an old reader for good, by paying it 1 from a sub-account. So a feed that was not asked writes other parties' sub-accounts as their accounts.
The cost is that a refund to such a `from` reaches the payer's account, and not its customer.

A link's tip is left out of a `spent` item's inputs, as no feed ever showed it being made.

## One account, two counts

A limited token's cursor counts the items of its feed within a snapshot, and an account now has two feeds. A reader that began to ask for sub-accounts was given
items that it had handled already, and would have credited them twice. One that stopped asking lost some. Found by reading, and shown with one transfer of six outputs.

Counting sub-accounts' items in both feeds would have made the account's own feed read all its customers' slices. So a cursor says which feed it counts, `.n` or `.s`,
and the other feed finds the same item. Cursors of earlier releases have `.n`, which is right for them.

## Limited tokens and keys

A limited token submits only what its accounts' keys signed, and the server used to read those keys from the addresses.

Asking the state at every submission would add a read barrier to each, and turn a stall's `refused` into an error. The server now asks only if a witness is not one of the addresses' own keys.
A replaced first key passes that test, which is harmless, because the member judges every witness by the state.

That still gave both costs to every account whose key had been changed, for good: a test showed its transfer getting the error `stalled`, where any other's is `pending`.
So the server remembers the key that the state last showed for each account. It never takes an owner's key from that memory. The first draft did, and an account
that had been without a key would then have let its token submit the owner's signatures, which no `Rekey` voids.
A read with no barrier would also cover a node's first transfer after a start. It was not built, as reads wait in one queue, and a group's go through its leader.

The server also used to narrow the token's addresses to those that the witnesses could spend at. After a `Rekey` that gives one account another's first key, this would have hidden the account's own money. The member now gets the whole list.

A book may hold the links of several accounts, so having the book's account is not enough to read them, or their receipts. Each link's `from` decides.

## An owner's balance

`balance --owner` added up pages that were each true of another snapshot. With money moving between 1,200 sub-accounts, it showed 1,005,004 of 1,005,000.
It now takes back, by the feed, what moved after the snapshot that it names. The first test passed without the fix, as its money moved only within one page.
