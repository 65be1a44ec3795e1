# Large batches, and forgeries

## The problem

A signature costs less in a larger batch, but one false signature has its whole batch checked again. Clients can send false ones, so
their batches stopped at 512. Peers' batches were meant to reach 4,096, and seldom did: under a backlog the next round is always
sealed, so whatever one poll had brought counted as urgent.

`examples/signature_cost.rs` gave these, in µs a signature, in one run on a busy Zen 5. Payers are as uneven as in the workloads.

| At once | 1 | 8 | 16 | 32 | 64 | 256 | 512 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|---|---|---|
| Commonware, AVX-512 | 18.2 | 12.0 | 9.0 | 7.8 | 6.8 | 4.9 | 3.6 | 2.6 | 3.2 |
| Dalek, AVX2 | 37.9 | 19.1 | 17.6 | 16.9 | 16.7 | 14.7 | 13.7 | 11.6 | 11.7 |

## Clients' transfers: cut by key

A large batch is cheap partly because it handles each key once. Small batches do that too, if the claims are first sorted by key. We call that *sifting*.

| False | Batches of 512 | One of 4,096, sifted if it fails | 4,096, sifted at once |
|---|---|---|---|
| 1 in 4,000, AVX-512, three runs | 5.1, 4.5, 5.5 | 7.5, 5.3, 5.6 | 4.1, 4.7, 5.6 |
| The same with AVX2 | 13.4, 12.4, 14.6 | 20.1, 19.4, 20.6 | 15.2, 12.7, 14.9 |
| 1 in 100, AVX-512 | 11.9 | 17.4 | 12.2 |
| 1 in 5 | 21.6 | 25.7 | 27.6 |

**Sifting makes a large job safe, but no cheaper than batches of 512.** The first run showed a fifth less, and the next two did not. So clients gain from
large batches only while none forges: 2.6 to 3.4 µs, against 3.6 to 4.5. The workloads forge one in 4,000, and get none of that.

The intake sifts until eight batches' worth have had no forgery, and then tries whole batches. The API already checks a token apart
once it forges more than one in a hundred. An honest member streams no forgery, so a peer's lane is trusted until it has one. From then on it
is sifted, and in no batch with another lane. None of this changes a verdict.

## Peers' transfers: join the jobs that wait

Any threshold in the core is wrong at some load, because the core does not know whether a thread is free. The node does. So a job that still
waits for a thread takes in the next. Batches are then small and prompt while a core is idle, and grow once none is.

Three members of 8 Zen 3 cores, offered 420,000 a second, one run each:

| Longest job | Signatures in batches under 256 | CPU a transfer, µs | Cores that check | Saved a second |
|---|---|---|---|---|
| No joining | 22% | 30.7 | 6.4 | 296,000 |
| 8,192, while it was being profiled | 4% | 32.0 | 5.6 | 257,000 |
| 15,000 | | 28.6 | 4.7 | 251,000 |

**We had guessed that larger is better, and it was slower.** A trace, with sleeps in place of the checks, showed why. An overloaded member admits only 400 ms of work. With
jobs of 170 ms, that is fewer jobs than cores, and the members' own checks and their checks of each other take turns. The last row's low CPU is partly that, as an idle core leaves more to its sibling. So a job now stops at 20 to 40 ms:
4,096 with AVX-512, and 2,048 without. That limit is arithmetic, and was measured only in the closing figures.

## Without AVX-512

Decompressing points took 27% of a member's time, and summing them 29%. Some of those points were keys that had left the cache.

| Change | Gain | Cost |
|---|---|---|
| 262,144 keys cached, not 65,536 | Squaring fell from 23.0% of the time to 18.7%, together with the next row | 45 MiB with 200,000 payers |
| No overflow checks in the two curve libraries | 5 to 10% of the sum for 8 to 64 signatures, in a loop; none in large batches | None |
| Building for `x86-64-v3` | 10% of a decompression | Not kept: older processors could not start it |

## Small batches

At 20,000 a second a batch has 12 to 40 signatures, and we found little to gain there.

- **Hints,** where a lane's author sends each point's x, would save 3.6 of 17 µs. Neither library makes a point from coordinates through its public API.
- **Tables for the members' keys** took a vote's share of the sum from 8.7 µs to 6.6. That is 30 µs a round, so it was not built.
- `ed25519-simd` needs AVX-512 when it is compiled, and has no other path.

What is left is in the libraries: a constructor for hints, windows wider than 8 bits in Dalek, and narrower tables for small batches in Commonware.
