# A peer's number ended a follower

Suspected by a model tester, reading the code. A new kind of simulated world then showed it.

**How it showed.** In an audition a follower pings a peer, which echoes the time. A later time overflowed a subtraction, and an overflow aborts the process.

**The search.** `sim/src/extremes.rs` runs the usual random worlds, and sets one number in some messages to an extreme value. It finds the fields by watching the encoder's writes, so new fields are
covered with no change. Beats and parcels are signed again. In 800 worlds that was a peer's only such number. A mate had more: Raft's term 0, an acknowledgement past the log's end, three sums,
and an audition's size, which was allocated.

**Fix.** The echo counts only if it lies within the audition. `group/src/bounds.rs` checks each message of a mate as it arrives, and the link is dropped. An entry that does not decode makes the
follower start again, where it had panicked.

A later seed hung: a follower whose log had a round that does not run tried it again without a pause. It now goes on at once only after progress.

That search changed one field at a time, and only in messages that some node had sent. `extremes/inventor.rs` now also makes up messages of every kind, with heartbeats and handshakes, by answering
the decoder's reads. In 4,000 worlds it found four more, all from a mate:

- A leader stood above any term that a peer remembered of its group, also the highest that there is. That term is now bounded too.
- A round with fewer ids than transfers ended the follower that wrote it to history. It is now refused on arrival.
- So is a record of marks that does not decode, which ended the node at its next start.
- A follower whose round gave another header loaded its whole state and tried again, without end. It now stays halted.

Hundreds of failed allocations looked like a fifth. They were the inventor's own, which went on feeding a string of 4 GB.
The fuzz target for mates' messages had only decoded them. `mate_messages` now gives them to three real nodes.

Saturating each sum was not taken, as the next sum would bring the bug back. A mate is still believed within those bounds: it has the member's key.

**Cost.** None measured.

**Tests.** `extremes` in the simulator, and `an_answer_to_a_ping_that_is_yet_to_be_sent_does_not_count`.
