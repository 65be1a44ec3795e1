# Checking signatures

**Problem.** Every member checks every transfer's signatures, and that is most of what a transfer costs: 11.4 µs to decode
and check one in a batch of 40, against under 2 µs to execute it. Members must also agree on every verdict, whatever
their processor and however they batch, so only libraries that follow ZIP-215 will do.

**Choice.** `commonware-cryptography-curve25519` signs, and checks where there is AVX-512 IFMA or the processor is not
x86-64. `ed25519-zebra` checks on other x86-64 processors. The choice is made at run time (`Verifier::fastest`). Commonware's
crate is young, so its version is pinned, and the tests run both libraries on the ZIP-215 edge cases and on damaged batches.

Batches on the Zebra path now use a cache of keys: see [one-machine-latency.md](one-machine-latency.md). [batches-and-forgeries.md](batches-and-forgeries.md) goes on from here.

## By batch size

Microseconds for each signature, best of 25 interleaved runs on one core of a shared AMD EPYC (Zen 4). Commonware's portable
code was measured from a copy with its AVX-512 detection switched off; no processor without AVX-512 was at hand, and no ARM.
`cargo run --release -p headwater-format --example signature_cost` measures the paths that are in use.

| Distinct keys | Single check | Batch of 2 | 4 | 6 | 16 | 32 | 64 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|
| Commonware, AVX-512 | 23.5 | 65.8 | 33.0 | 22.9 | 13.3 | 10.9 | 9.8 | 7.4 | 6.0 |
| Commonware, portable | 58.1 | 112.7 | 70.1 | 55.6 | 45.1 | 43.5 | 38.2 | 27.6 | 25.3 |
| Zebra, AVX2 | 47.2 | 44.1 | 33.9 | 30.3 | 26.4 | 25.1 | 24.6 | 20.2 | 19.4 |

| The same 16 keys | 16 | 32 | 64 | 512 | 2,048 |
|---|---|---|---|---|---|
| Commonware, AVX-512 | 13.4 | 8.5 | 6.3 | 4.9 | 3.4 |
| Commonware, portable | 45.0 | 32.0 | 25.1 | 13.9 | 12.0 |
| Zebra, AVX2 | 26.1 | 19.0 | 14.8 | 10.5 | 9.4 |

Without AVX-512, Zebra wins at every size. Batches start to pay at 6 signatures with Commonware, and at 2 with Zebra.
A Commonware batch of one costs 135 µs, so one large batch is far cheaper than several small ones.

Signing took 12 µs with AVX-512, and 32 µs with either library without it, so there is one signing path.

## With false signatures

A failed batch does not say which signature is false. Microseconds for each signature to find them all in a batch of 512,
with AVX-512, by the size of the groups that are tried next:

| False | Straight to single checks | Groups of 4 | 8 | 16 | 32 | 64 | **16, giving up** |
|---|---|---|---|---|---|---|---|
| 0.2% | 29.4 | 41.3 | 25.3 | 20.9 | 19.3 | 19.6 | 20.7 |
| 1% | 29.1 | 42.0 | 26.5 | 23.5 | 24.6 | 30.6 | 23.7 |
| 5% | 27.8 | 42.4 | 30.2 | 30.8 | 33.5 | 35.2 | 30.7 |
| 20% | 29.2 | 54.2 | 42.9 | 40.6 | 40.4 | 39.0 | 30.1 |

No fixed size wins everywhere. The chosen rule tries groups of 16, and goes over to single checks once fewer than about one group
in three passes. It stayed within about a tenth of the best column in every row. With Zebra it gave 48, 54, 72 and 68 µs,
against a best of 48, 52, 63 and 66.

At 5% false, no grouping beat single checks: a signature then costs four times what it does in a clean batch. An honest
member never forwards a false signature, so only the member that received it pays.

## The members' own signatures

Seals, headers and holds come from the same 16 keys every round, so precomputing for those keys looked promising. Neither
library takes prepared keys in a batch. A single check with the key already decompressed took 21.7 µs against 25.6, still
well above the 13.4 of a batch of 16, so nothing is cached. What helps is to put all kinds in one batch: 32 signatures by 16 keys
cost 272 µs together, and 429 µs as two batches.

## Small batches again

The first tables are out of date: the pinned Commonware uses Straus's method below 192 signatures, and a batch's fixed cost is about 35 µs.
Microseconds for 15 votes by 15 keys, best of 400 on a crowded Zen 5. Rows with tables add up separate timings, and were not built.

| | With AVX-512 | With AVX2 |
|---|---|---|
| As in use | 100 to 120 | 300 to 390 |
| `curve25519-dalek`, keys decompressed beforehand | 170 to 200 | The same as above |
| And with tables for the keys and the base point | About 23 less | About 65 less |

Dalek decompresses each signature's R alone, for 4 µs, where Commonware does eight at once. Its AVX-512 code also needs a flag for the whole build. With AVX2, tables
would save a fifth of the votes' checks, which is 2% of a member's CPU. **We kept the verifier.** Thirty votes by those keys take 132 µs together, and one alone 15.

In a member, a transfer's check costs about 12 µs where a loop measures 5. The cause seems to be cold caches and shared cores: Commonware builds
10 KB of tables for each signature, and reads them with gathers. Medians in µs for each signature, with AVX-512:

| Signatures, and how many at a time | 15 | 48 | 48 by 24 | 96 | 96 by 32 | 160 | 160 by 32 |
|---|---|---|---|---|---|---|---|
| In a loop | 6.4 | 4.9 | 5.3 | 5.6 | 4.9 | 7.3 | 5.0 |
| After 3 ms asleep | 13.1 | 10.3 | 9.6 | 10.5 | 8.0 | 11.2 | 8.2 |

Splitting pays only above the 35 or so that a batch has at 20,000/s, and costs where keys repeat. Narrower tables would be a change to the library.
In a loop, batches of 512 and 4,096 take 3.9 and 3.2 µs a signature. Overflow checks in the library made no difference.
