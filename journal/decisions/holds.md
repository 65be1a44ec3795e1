# The hold step

## The problem

The quickest design answers `saved` as soon as a member has all n signatures. That loses money. Suppose A
collects them all and answers, the last signer withholds its signature from everyone else, and A's disk
dies. Nobody honest has that certificate, the head closes on the one before, and a saved transfer is gone.

## Options

1. **Answer on the certificate.** One sync and two one-way delays. P1 then depends on the answering member's survival.
2. **Answer once the certificate is on the answering member's disk.** Two syncs, and the same weakness against a lost disk.
3. **Holds.** Each member says that the certificate is on its disk, and answers wait for all n. Two syncs, three delays.

## Numbers

- In a bare model of the message pattern, made before this project, holds cost 0.7 ms at the median and 1.4 ms at p99.
- They cost us more. With 16 members at 20,000/s on one machine, the two stages after the certificate took 1.3 and
  1.4 ms at the median, of a median wait of 11.4. For a lone transfer they took 0.8 and 0.6 ms of 4.6. Between
  sites they add one one-way delay: 30 of 105 ms.
- Option 1 is kept as the simulator's mutant `save-without-holds`, which it catches (`crates/sim/mutants/caught.txt`).

## Decision

Holds. A quarter of the wait buys a promise with no conditions: any one survivor can enforce whatever anyone was told.

## Details that mattered

- A hold first named only a number, so that the newest set served every receipt. That assumed one certificate for a number,
  which fails once a member has lost its disk. It now names the header's hash: see [header-hashing.md](header-hashing.md).
- A new link voids that peer's holds. It may be back with an older disk, and no longer able to do what it said.
- The link already proves who sent a hold, so its signature matters only to receipts. Checking it lazily would take
  about 0.2 ms off each save. We check first, because a liar could otherwise leave a `saved` with no receipt.
- Holds do not protect a *read* in an idle head. If a paused process is replaced by another with the same key and then
  resumes, it has signed nothing new and would answer from old state. A read therefore also needs one ping
  answered by any peer. The mutant `read-without-peer` shows the stale read.
