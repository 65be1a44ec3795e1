# Format 3: the head keeps each account's key and book

**Problem.** The head knew nothing of accounts or payment ids, so wallets inferred both from history. After a change of key, a payment to the old address
went unseen and the stolen key spent it. A wallet that had missed some history could pay an id again. Each patch in the wallet had bred another case.

**Decision.** One record for each account, in the state and under a root in the header. A `Rekey` or a link changes it by spending an entry of no value.
Screening, `input_missing` and `input_spent` then work on them as on any input.

## New bytes beside the old

Programs sign their own transfers, and history is hashed, so a transfer of the coin between plain addresses had to keep its bytes.

| Option | Verdict |
|---|---|
| Raise the body's version | One constant serves bodies and manifests. Saved transfers would become `rejected`, and open heads' manifests invalid. |
| New fields on `Output` and `Entry` | Changes every id. |
| New kinds of address, and new operations | Chosen. The byte of an address's kind had only one value, so 2 marks a number and 4 an asset. Zero is refused for both, or one payment would have two ids. |

The old vectors pass unchanged. An earlier release calls the new bytes undecodable. That is more than an answer: a forged link in a liar's lane is in `forged` for the new
code and not for the old, and headers cover that list. So a round before version 3 treats new bytes as undecodable, whatever its release.

The state holds only the coin. Nothing can bring another asset into a head, as the ledger issues none, and each asset must add up by itself. Entries, outputs, validation and headers have the asset.
Owners' leaves and payouts by asset were not built. A certificate could list a withdrawal of another asset, or to a sub-account, so the ledger refuses that.

## The tree of records

| Option | Verdict |
|---|---|
| A dense tree in the order made, as for owners | It cannot prove that an account has no record. A new wallet must know that its book is empty. |
| A sorted tree, with absence shown by two neighbours | An insertion moves every later leaf, and a proof shows two strangers. |
| A sparse tree by the account's hash, cut short at single leaves | Chosen. It is the same in any order, so images list only the records. A round hashes each changed record and each node above one, once. |

A busy book changes one record in a round, however many links it has. The root is salted in the summary. Without that, whoever held a receipt in a head with one book could test whether its link was the round's last.

## Screening chains of links

The first plan was to copy each transfer's records out with its inputs. That fails for a chain of transfers: the second spends an entry that only the lane has, so nobody knows yet whose record it needs.
So the records are in a persistent map (`rpds`), and an excerpt or a frozen image takes all of them for the price of a pointer. `imbl` would have done too, but has another licence.
Shards that are copied on write needed no library, and would copy about 330 KB for each changed record in the largest state.

The lane keeps only the newest link and `Rekey` of each account, each under its own id. One entry for each account, kept while any of its transfers was in the lane, was the first idea.
But a thief who kept streaming would have kept its replaced key alive in that member's screen. A link that follows the state's own tip always passes, so a wallet can leave a chain that has lost.
With the mutant `links-wait-for-their-tips`, a chain of 200 links fails its test.

## A closed book stays closed

The first rule let a `Rekey` set any binding. An owner could bind book C to D, pay an id in D, and bind C to itself again. C's tip was unchanged, so a paused wallet's link then paid that id again.
Now an account that has links and is bound elsewhere can never be its own book.

## Sub-accounts in the state

They share their owner's list with its other addresses, so images of version 2 keep their bytes. Listing an owner's plain addresses must not walk a million sub-accounts.
An ordered index of all plain addresses would cost every head a tree operation for each address that is made or emptied. Only those that directly follow a sub-account are indexed, so a head with none pays nothing.

## What plain transfers pay

`state_cost --entries 500000 --transfers 600000 --round 2000`, in the test profile on a busy machine, taken in turn. A release build was not measured.

| Executing one transfer, in µs | | | |
|---|---|---|---|
| 0.7.0 | 1.91 | 1.82 | 1.97 |
| Format 3, with no records | 2.02 | 1.96 | 2.21 |

A first comparison showed 0.45 µs more. It was wrong: the two builds had different compiler settings, and one inlined less.

The main job shows no cost. These are runs of `busy-head.toml`, cut to 20 s at 20,000/s, with the `quick` profile on 32 EPYC cores without AVX-512. The commit was `5836ab84`, and the host was busy in the first pair.

| Three runs, in turn | 0.7.0 | Format 3 |
|---|---|---|
| p50, ms | 52.1, 24.0, 19.1 | 48.4, 21.7, 19.0 |
| p99, ms | 105.2, 42.0, 40.3 | 87.9, 37.7, 34.9 |
| CPU for each transfer at each member, µs | 64.1, 70.0, 69.7 | 61.9, 69.8, 69.4 |

That is no gain either, because format 3 always ran second while the host grew quieter.

`busy-head-faults.toml` had a clean audit in three runs of three on that commit, and missed its limits on time. Its p99 was 313, 108 and 69 ms against 10. The backlogs of its two pauses were saved after
1,061, 679 and 706 ms, and after 1,254, 987 and 4,485 ms, against 250. The last came with 288 refusals, and was not traced. 0.7.0 was not run beside these.

## Reaching version 3

Seals have a version, and a round takes the highest. An image has the version of its round, because members may have proposed a pending checkpoint's digest before the upgrade.

An idle head seals one empty round, but only with all peers connected. Otherwise the first firm to upgrade an idle head would open a round that nobody can finish, and start the count towards a close.

Old memos are matched by kind, exact length and the output's place. The two magic bytes alone would refuse one in 65,536 references of random bytes.

That was not exact enough. A load of 216,000 outputs, each with 36 random bytes, stopped for good in 1 of 50 runs. I first blamed a busy machine, until the answers showed `old_memo`.
An earmark has 36 bytes, which is the longest reference and so the likeliest length for random bytes, and its three fixed bytes come up once in 2^24.
Old wallets put earmarks only in splits, where every output returns to the payer with a memo or no reference. So an earmark now counts only there, both in the head and in the wallet that reads memos.
The other kinds cannot be narrowed in this way, as a payment of 0.4.0 looks like any payment with change. Nor can a transfer to oneself with one reference be told from a split.

Two gaps were found after the first version was done. The ledger is upgraded first, and any stranger could then deposit to a sub-account of a head that still ran 0.7.0.
Its nodes could decode no view, and so contest no close. Such deposits are now listed only to nodes that ask as 0.8.0 does. And the ledger's faucet could grant another asset, which a head would have credited as the coin.

## An old node's `rejected`

A node of 0.7.0 answers new bytes with `rejected`, `undecodable`. The libraries passed that on as final, so a caller could pay afresh while the first transfer could still be saved after the upgrade.

| Rule | Verdict |
|---|---|
| Send new bytes only after seeing a certificate of version 3 | The first plan, and not enough. A group signs version 3 with two of its three nodes, and the third still says `undecodable` by itself when it has no leader (`without_leader` in 0.7.0). A limited token cannot read certificates either. |
| Ask the node for its release first | The next request may fail over to another node. |
| Never believe `undecodable` of bytes that the library can decode | Chosen. It holds for each answer, whichever node gives it, and costs no request. An old node does nothing with bytes that it cannot read, so sending them is harmless. |

A stream's receiver has tags, and not the bytes. So a node names its format in the handshake, and a stream that names none cannot call anything `undecodable`.

## A withdrawal to an address whose key was replaced

A `Rekey` holds only in its head. A withdrawal to that address landed on the main ledger, where the address's first key still spends it. A model tester found this by reading.
Payouts at a close, and `withdraw` with no `--to`, pay the owner, and were safe.

| Option | Verdict |
|---|---|
| Skip such a withdrawal | That answer rests on a key, so it is not final. Every wallet would need a way to end the order, and a payee could fail a stranger's whole list. |
| Pay every withdrawal to the owner alone | It needs no state, and covers other heads too. But it changes what the transfers of existing programs mean, for users who never replace a key. |
| Pay the owner with the present key | That makes an address that nobody has asked for or watches, with another hot key. |
| Pay the owner alone if the key is replaced | Chosen. It needs no new answer, and a close pays the same address. |
| Also rewrite the unpaid list at a `Rekey` | The ledger may have paid from an earlier certificate, and would then refuse all later ones. |

I expected much code to match a paid withdrawal with its output. Only the model and the promise checker do. Wallets, commands and the API follow its number, and compare unpaid lists.

The other way for the head to send money there is a refund. An owner who rescued what was at the address by depositing it would have had it refunded to the thief.
So `deposit` applies the same rule, `Account::payable`, to a proven record. The ledger found a payer's tagged deposits by their refund address, and now takes its owner's too, or an id could be deposited twice.
