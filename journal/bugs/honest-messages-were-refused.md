# Honest messages were refused, and nothing said so

**Found by** model testers, who compared each sender's largest output with its receiver's limit.

**How it showed.** A round of 16 full parcels of sweeps is 69 MB as history, and a message could have 67, so a member with a new disk never got it or any round before it.
Peers hung up on a group's audition of over 4 MiB, so a leader with a thin link stayed. Each time the link just ended, at the log's lowest level.

**Cause.** As with [the packed round](a-packed-round-stopped-the-head.md): the receiver's limits were a list of numbers, written apart from the senders. The simulator decoded without them.

**Fix.** `crates/head/src/sizes.rs` derives each bound from the format, in a match on the message's kind. Links, calls and the simulator all decode with it, and a reply that would not fit is not sent.
A refusal is a warning. If refusals or failed fetches last for 5 s while the member is held up, they are its obstacle. Peers are not told, and a head that saves shows none, as a liar can cause both.

Deriving the bounds showed one more hole: a liar's seal could list any number of limits, and so make a round that no message holds. Such a seal is now an offence.

**Cost.** A liar can make a member hold 120 MiB on its connection for bulk data, and 38 on the other, where it was 64 on each. Two full version 1 rounds, which must travel together, can still be too long. The sender then warns.

**Tests.** Those in `crates/head/src/sizes/tests.rs`, and in the simulator's `large_rounds.rs`.
