# Hashing a header in parts

## The problem

A receipt carried a whole certificate: every firm's total, and the unpaid withdrawals with their addresses and amounts.
Its Merkle path also held a stranger's transfer id. These files go to customers. They had to, because members signed one
SHA-256 of the whole header.

Separately, a hold named only a number. A member that lost its disk can sign two headers with one number, and then any later
hold vouched for both, so the lost one got a valid receipt too.

## Hiding the amounts

| Option | Verdict |
|---|---|
| Hash the private fields apart, with no salt | Reasoned only. Totals change by one known payment between two receipts, and an empty withdrawal list has one hash. |
| Use the inputs digest as it was for a salt | Reasoned only. In a round with one transfer, its payer lacks only the clocks: a few bits a member. |
| Put the seals' signatures into that digest | Reasoned only. They are unguessable and free, but are not checked on arrival, so a liar could split a round with them. |
| A random field in the header | Members would have to agree on it, and history would keep 32 more bytes that do not compress. |
| **A 16-byte salt in each seal** | Chosen. The inputs digest becomes the secret, and moves into the hidden part. One honest member is enough. |

A member derives its salt from its key and the round, so the core still needs no randomness. A header that goes onto the
ledger reveals its own round's digest, and no other.

Transfer leaves are salted too, or the sibling in a path would be a stranger's id. A SHA-256 for each salt cost 85 ns.
Reading them from one BLAKE3 stream makes the salt and the extra node together cost 55 ns. The 16 totals use SHA-256 all the
same, so that a client can hash a whole header with no second library.

## Finality for an old transfer

With holds by hash, a receipt needs an unbroken chain from its snapshot to what was held.

| Option | Verdict |
|---|---|
| Chain up to the newest holds | A link for every round since: 43 million a day. |
| Keep a set of holds every few hundred rounds | Our first plan. 1.8 KB a set, and history must fetch them from peers after a lost disk. |
| A skip list or Merkle mountain range in the header | Short proofs, but more state in every checkpoint, and a tree to keep in history. |
| **A certificate 64 rounds later** | Chosen. No member seals round r until r - 64 is saved, so that certificate already proves it. History keeps no holds. |

Only the last 64 rounds use holds, and the newest set is within reach of those. The price is that `MAX_OPEN_ROUNDS` can
never be raised without a new version.

That made a link's size matter. With two layers, each link would be about 500 bytes of JSON and would show the head's traffic
round by round. The third layer hashes only the head, number, previous hash and one digest, so a link is that digest.
With three members, a fresh receipt has 2.3 KB and an old one 6.4 KB.

We first left a settlement as a number, and so kept the rival header's receipt valid once the head had settled. It is a hash now too.

## Reading version 1

Seals and holds had no version byte, and start with a number. The top bit of it, or `u64::MAX`, looked like a free tag. It is
not: a liar could hold any number, and that hold went into the log. Only 0 was never stored, so version 2 starts with 0.

"Any version 1 seal makes a version 1 round" keeps a round that was signed before an upgrade from being signed differently after.
Taken alone, it lets one member switch privacy off for everyone, at any time. No old program can have signed the successor of
a version 2 header, so after the first one the rule ends.

That was still wrong. Header 0 has version 1, so one member could keep even a new head there for good: no checkpoints, no privacy,
and payers that it could change in history. No 0.4 program can have signed a round with a version 2 seal in it, so a new round now
has version 1 only if *all* its seals have. Using that rule for every execution looks simpler, and loses data: 0.5.0 stored mixed
rounds as version 1, and they would no longer replay. So a logged or fetched round keeps its header's version (`mixed-seals.bin`).
One case is left: a mixed round that only some members had run under 0.5.0 gets two versions at the upgrade, and the head closes.

Version 1 history that exists cannot be made to name its payers. We weighed three ways to fill it in, by reasoning:

| Option | |
|---|---|
| Trace each input to the output that made it | Exact, but a hole is filled from its newest round down, and deposits are not in a version 1 header either. |
| Take the majority's version | All members but one may collude. |
| **Take it only if all that have it agree** | Chosen. A liar can hold the filling up, and is then named beside one other. It cannot change what an honest peer has. |

## Cost

One thread of an AMD EPYC with SHA and AVX-512 instructions, 16 members, best of 30 loops on a busy machine.

| | Version 1 | Version 2 |
|---|---|---|
| Header | 498 bytes | 563 bytes; only `record` is news for history |
| Its hash | 0.44 µs | 4.4 µs |
| Transfers root, for each of 40 transfers | 70 ns | 124 ns |
| The same, for each of 1,000 | 39 ns | 94 ns |
| `record`, for each of 40 and of 1,000 | | 134 ns and 32 ns |

`state_cost --transfers 400000`, run three times for each version in turn, gave median rounds of 150, 108 and 115 µs against 119, 135
and 139. That is noisy, and agrees with the sum of the parts: about 12 µs more in a round of 40. Most of the header's hash is the
tree of totals, which lets a firm prove its own balance alone.

## What still leaks

- A transfer's id is one flat hash, so a receipt that shows one payee shows the change and the other payees of that transfer.
- Version 1 headers have the totals after the transfers root, so no SHA-256 midstate can skip them.
- The ledger pays from whole headers, so those that reach it are public.
