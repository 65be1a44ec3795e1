# A view of a transfer

## The problem

Each member decoded every transfer into an owned value, with five allocations, and hashed its ids one by one. That took about
1.5 µs of a transfer's 15 at the peak, and the decoded copy was half of what a waiting transfer took in memory. Because decoding was
so dear, the store and the API's credit each had a parser of their own, and every change of format had to be made three times.

## Options

| Option | Outcome |
|---|---|
| A trait for both forms, and generic rules | Not built. Every caller would import the trait, and each rule would be compiled twice |
| Rules on bytes only, and owned transfers are encoded first | Not built. The ledger and the wallets would pay for an encoding at each check |
| **One borrowed struct, made from bytes or from an owned transfer** | Built, in `69b347ac` |

`TransferView` has the field names of `Transfer`, so the rules hardly changed, and they exist once. Inputs and witnesses are slices of
the bytes. Outputs are read again at each pass. Offers, `Rekey`s and the ledger's operations are rare, so Borsh decodes them when
they are asked for. A checked transfer keeps three offsets, its id, and the ids of two outputs with no allocation. More outputs take one.

The view must take exactly the bytes that the decoder takes, or members and auditors would disagree. A property test changes every
byte of random transfers to six values, cuts them at every length, and compares the two. The fuzz target `view` uses the same
comparison, and found no difference in 124,000 runs.

Ids go through Commonware's SHA-256, which hashes sixteen messages at once with AVX-512. It needs them to have one length, so
`hash_many` sorts them first. Without AVX-512 it hashes one by one, and the sorting and copying gain nothing.

## What it gains

[twice-the-peak.md](twice-the-peak.md) has its gain beside the other steps.

## What it costs

A view keeps its whole buffer alive. A client's transfer is a slice of a WebSocket frame, so in the first version a stalled lane could
have kept a large frame for each small transfer. A transfer now moves to its chunk's bytes when it is packed.

Walking a chunk is a chain of cache misses, as each length leads to the next. History had its own remedy for that, and the log's
shorter debits then ran into it too: 1.5% of a member's time. `Chunk::transfers` now reads ahead for all of them. That was not measured by itself.
