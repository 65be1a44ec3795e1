# Beats: one message, one signature and one sync for each step

## The problem

With 16 members at 20,000/s, the p99 had not improved since release 0.4.0, and about 25 single switches had gained nothing. A round cost each member three
broadcasts, three signatures and three syncs, and every stage waited for the slowest of 16. A slow step also makes the next one larger, so no one cost decided
the wait. A bare prototype was three to five times as fast, once several costs had left the critical path together.

This entry is about the protocol and the core. [The shell](a-shell-for-beats.md) and [groups](a-groups-step.md) have their own.

## What each change gained

These are three runs of 5 s each, in turn, with 100,000 entries, on 32 virtual Zen 3 cores without AVX-512. Cells are p50 / p99 in ms. In the second run of
the first two rows the host withheld 0.8 and 2.1 cores. The settings are in `9a991101`.

| | Three runs | CPU, µs a transfer |
|---|---|---|
| Three messages a round (`511b9f64`), already with io_uring | 18.4 / 32.1, 26.0 / 44.7, 18.4 / 31.2 | 63 |
| Beats, and the one pacing rule | 17.2 / 31.9, 28.8 / 52.3, 17.7 / 36.9 | 60 |
| And the early sync | 13.9 / 26.1, 14.6 / 27.1, 14.3 / 27.4 | 65 |

So beats by themselves gain 1 ms of the median and none of the p99. The early sync then gains 3 ms and 5 to 10 ms, and costs 5 µs, as steps are shorter and so more.
Beats and their pacing were not timed apart: with the old rule, a seal does not leave when a signature does. **The target of 10 ms is missed by far on this machine.**

| Other loads, on the same machine | Three runs | Verdict |
|---|---|---|
| 50/s, each vote checked as it comes | 10.8 / 16.8, 11.0 / 17.3, 10.7 / 17.3 | Kept |
| 50/s, votes checked in full sets only | 10.2 / 14.6, 11.7 / 17.3, 10.5 / 15.5 | Within the noise |
| Three sites, tick of 5 ms | 121 / 144, 122 / 141, 123 / 141 | Kept. The target was 105. |
| Three sites, tick of 3 ms | 141 / 171, 126 / 150, 126 / 159 | More rounds only queue |
| 55,000/s, before beats | 438 / 1,496, 266 / 466, 278 / 470 | This machine is full at that rate |
| 55,000/s, W of 1 | 508 / 1,075, 397 / 648, 287 / 532 | Kept, as 20,000/s was not timed with 2 |
| 55,000/s, W of 2 | 423 / 719, 292 / 439, 316 / 476 | |

In three of the overloaded runs, one of them before beats, up to 179 transfers were still unsaved at the end. The last rows suggest that W of 1 costs something near saturation.

## The signature

A beat signs `H(head, header, H(seal, hold))`. A flat hash of three parts would put two digests for each signer into every certificate, and this puts one.
Holds and seals carry two, but only receipts and logs have those.

In JSON the digests follow the signature in one hex string. Separate fields would have changed the shape of every certificate, also for programs that never verify one.
In bytes there is no tag, because the header's version says whether digests follow, and so all that earlier releases stored keeps its encoding.

The beat names the header's hash, which the old message left out. That costs 32 bytes, and lets a member check a beat before it has run the round. Otherwise the
slowest member would check each beat twice, once for its hold and once for its header.

A true signature of the old kind on a new header would make a certificate that the ledger refuses. So a member drops one whose kind does not fit, and a liar in the simulator tries it.
Header 0 of every head has version 1, so the step cannot be rid of the old kind. It asks the header which kind it needs, and knows nothing else of versions.

## Keeping the parts together

Each part may leave alone, and once a member's parts have come apart, its peers' do too. Three rules bring them together again.

- A member without transfers would sign now, and seal only on seeing a peer's seal. So while rounds with transfers overlap, it seals unasked, two rounds at most.
  The old test, of transfers under two ticks apart, fails once a step takes longer than that.
- A hold that is ready waits up to 3 ms for the signature of a round that is running.
- A round's inputs wait up to 1 ms for the check of the votes that came with them, so that one sync has all.

We got one thing wrong. With W of 1, a member joined a peer's round only after signing the one before. A member that has lost data seals 64 rounds at once, and those then took
64 syncs in a row, where they had shared one. A simulator test with a slow disk found it. A member now joins at once any round that a peer has sealed past.

## The early sync

| Option | Verdict |
|---|---|
| Log each message as it comes, unchecked, as the prototype does | Not built. The guard and `exit` would have to assemble certificates from unchecked beats, and each peer would need a budget of logged bytes. |
| Log one record of the round's inputs once it is whole, and then the round as before | Built. It doubled the log, and three tests of the log's limits failed. |
| The same, and the round's frame borrows its parcels from that record | Chosen. Only `frame.rs` and the index know of it. |

So only whole rounds that have passed the lanes' limits are logged, and certificates and holds only once they are checked. A replay needs no record of links.
The price is that the sync starts after the check of the last beats, and not before it.

Borrowing at first saved nothing in the simulator. Its small segments ended between the two records, and each new segment copied the inputs a third time.
A round that borrows now stays in its lender's segment.

## Before beats: a crate for the step

`head` had a circle of 44 files, and each poll ran over 20 stages. Lanes, votes and pacing moved to `crates/step`, which reaches the member through two traits (`23c592ec`).
The guard, stalls, history and reads now run on their own events, and at most 10 ms after a step (`05b2e466`). Neither was timed by itself.
Rounds that an old release left open are finished by one module, which goes by what the members that ran them say in their greetings (`784e383c`).

## Bugs on the way

- The log's index worked out where transfers lie from the size of a parcel's fields. The new signature has another size by itself than in a parcel, so every look-up failed.
- The simulator's liar with a low height had relied on its core sealing rounds that it could not run. Our stand-in for that gave members different seals, and two such liars echoed each other's for ever.
  Its greetings still had the true seals, which a change of timing showed later. That is the lie of two runs, for which an honest member is named too.
- A process test seemed to show a watchtower losing a dispute, in 3 of 6 runs. The test made its vault hang while the watchtower was still creating that file, so the pipe
  was set aside. The disk then failed at once, which ends a connection, and the test does not dial again as a member does. Waiting for the first try to end still failed 1 run of 9,
  as the watchtower keeps trying. The test now checks that the pipe has stayed.

## What is left

1. A step takes 3.6 ms on this machine, and a wait is about four steps. The profile of the thread that votes is flat, with a third of it in the kernel.
2. Between sites each of the three stages takes 35 to 39 ms for a delay of 30. Votes leave at once there, so a round still has three messages and three syncs.
   Letting them ride on the tick's beat, as the prototype does, is untried with beats.
3. A W that grows with the round, before a lane has a backlog, may help near saturation. Nothing was timed with AVX-512.
4. Starting the sync before the beats are checked.
