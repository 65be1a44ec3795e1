# A process closes by itself only after hearing every peer

**The problem.** A node that was put back to an older disk closed the stalled head on that disk's snapshot, and so undid saved payments.
On real processes, a backup written over the old files cost a member all of a saved payment of 900,000.
Release 0.7.0 guessed whether its disk was current, from inodes, dates, a note written at each pause of the log, and mates' marks of how far each had synced.
Each guess had been added for one way to restore. Five known issues remained: three restores that passed unseen, and two sound disks that were taken for copies.

**Why no guess can work.** A snapshot of a volume is, bit for bit, a disk whose process was killed. Whatever a file records, the snapshot has too.

**The rule.** Only memory is evidence. A process closes by itself only if every peer has shown it its best certificate since it started.
In a group, whatever is saved was in the memory of two nodes, so a close takes two such processes, and the better of their certificates.

| Option | Verdict |
|---|---|
| More signs of a copy | Cannot see a volume's snapshot. |
| The watchtower's word | The node may have gone on saving without it. |
| Never close unattended | Gives up on the common case: a node that runs while a peer vanishes. |
| Begin the count anew at each start | Simpler, but a node that restarts now and then would never leave a peer that greets it and then withholds its votes. The count stands still instead, and ends if the peers show a later certificate than the log had. |
| Send the certificate along with a mate's word | Tried. A returning follower then fetched rounds beside the portions that its leader was sending. It now waits until its own best is as high. |
| Hand the standing to a successor through a pipe | Nothing starts a node that way yet, so it is not built. |

**Three things that the first statement of the rule missed.**

- "Followers hear through their leader" is unsafe if the leader heard the peers before the follower started. A paused leader can wake to two wiped mates that had saved more without it.
  So the leader needs every peer's answer to a ping that it sent after its link to that follower was made.
- "A pair's running partner vouches" is unsafe if the pair formed after the loss: a node that missed payments can pair with a restored one.
  So a partner's word is enough only if both had heard the peers at some time in that pair.
- A leader that has heard the peers needs a second such node too, as it may have been cut off in between.

Each has a mutant, and a script in `crates/sim/tests/sim/hearing.rs`.

**What went.** `origin.rs` and its three files in the data folder, `vouching.rs`, `setbacks.rs`, `losses.rs`, and the rule that only a client's transfer begins a count after a start.
The leaderless count is no longer logged: a node that restarts with one mate can no longer use it.
The record `Vouched(Through(0))` stays, because it tells the store that no earlier disk can have uploaded history.
A start used to wait for an unreadable exit kit if its folder looked like a copy. Now it waits only if the log is empty or damaged, and goes on reading the kit meanwhile.

**The cost.** After a restart with a peer absent, the operator must order the close. `headwater_close_needs_order` pages for that.

**Tests.** Seven scripts of `hearing.rs` failed before the change by closing the head. Three more passed, as the old guesses covered wiped disks, and now guard the mutants above.
The simulator used to check an unattended close only after a wipe. It now checks every one, of lone nodes and groups, against what was saved.
Scripts that expected a close after a restart with the peers gone now keep the peers in sight, without the ledger.
