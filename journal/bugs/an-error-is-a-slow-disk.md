# An I/O error is a slow disk

**The problem.** The store took EIO for damage once it had lasted 10 s. With 25 s of read errors on shared storage, each member of a sound head cut its log at the unreadable round,
dropped the state in its memory, and started its log afresh from a checkpoint, to fetch the rounds from peers that had just done the same. The head never saved again, even after restarts.
A group did the same, disowned all three logs, and stayed without a leader. A failed write stopped the log until an operator restarted the node. Four earlier patches had each moved a timer or added a guess.

**The rule.** Only wrong or missing bytes are damage. Any other error is retried for ever, and nothing is dropped until its verified replacement is durable.

| Where | What happens now |
|---|---|
| A read of the log, a checkpoint or a part | The file is noted in memory, and readers go round it. A job tries it again, at first after 250 ms and later every 8 s. Nothing on the disk changes. |
| Rounds that a replay would miss | Peers or mates send them through the ordinary catch-up, and they go into `fetched-*` files. A load, and a peer's fetch, read those where the log fails. If peers have cut those rounds, their checkpoint is fetched. |
| Damage that a running node finds | The same. It no longer drops its state and its log to fetch them again. |
| A start | It fails with no change if the newest records cannot be read, and the node tries again. |
| A write | The log keeps the records, goes back to what was durable, and writes them to a fresh segment. The member hears `LogMended`. A group's node then joins as after a restart. |
| A start on a disk that fails its syncs | What it has read may be only in the page cache. The member starts `halted`, and does not wait for its first append to fail. |
| A mount that goes away | Its files would seem to be missing, which is damage. So the real disk gives a passing error while the path leads neither to the locked folder nor to one with an identity. |
| A `keep-` marker | It is written by the log, before the opening that would free the segment, so a failure fails that append. The earlier loss was real: see the test below. |
| `rested-at` | It is read before and after the log. If only that file fails, the log counts as damaged. |

**Options for "ask peers meanwhile".**

| Option | Verdict |
|---|---|
| Only retry | One bad sector in an old segment stops the head at the next restart, until an operator comes. |
| Drop the log once a peer has delivered the first missing round | The peer can fail a moment later, which is the very fault. |
| Load up to the bad round, and catch up from there as a follower does | A lone node must also get back the uncertified rounds that it has signed, at the log's end. That needs a second kind of load. |
| Write the fetched rounds into the log | The log has each round's results, which only a second copy of the state could give. |
| Stand-ins in files of their own | Chosen. A replay needs only the header and the inputs, which is just what peers send. |

**What went.** `PatientDisk`, the load's guesses after eight failures, `repair_log`, replacing an unreadable segment by what could be read of it, and the empty stand-in store with its special greeting.
Without that store, a node whose folder does not open has no API and starts no close, as was already so for an unreadable log. In return it goes on by itself. `headwater exit` closes from such a folder.

**Wrong guesses.**

- An earlier entry rejected rewriting failed records, because a member with a failed log loaded its state without them. The cure was to make that load wait. Only a settled head loads without them, since owners must be paid, and it loads again once the log is mended.
- We expected a head to go on saving while every read fails. It halts as soon as upkeep reads back an index that it has just written. That is right, and it clears by itself.
- We first noted only the round that had failed. That passed in the simulator, whose segments have a few rounds. On real processes, with one unreadable segment, each load found just one more bad round, and the node was still recovering after 48 s. An error now counts for the whole segment.
- Without the patient disk, a load of thousands of reads would never finish on a path that fails one read in ten. So the real disk tries each read 16 times, with no pause.

**Not mended.** A bad sector in the newest segment, or in an uncertified round, makes a start wait for the operator. No peer can vouch for those records.

**Tests.** `passing_errors` in `crates/sim`, and `unreadable`, `lost_ends` and `faults` in `crates/store`, with `a_segment_is_kept_although_its_marker_could_not_be_written_at_first`.
The simulator draws failing reads and failing syncs, at one node or at all for up to 60 blocks, and single unreadable files. It no longer restarts a node to heal a full or failing disk.

## Three more routes, found by reading

Each needs errors that strike some reads and spare others, which the simulator's whole-disk and single-file faults do not make. Each had a failing test before its fix.

| Route | Fix |
|---|---|
| A start read its log, but neither `identity` nor the three parts that it samples. Nothing then showed whose history it was, so all of it was renamed `foreign-*`, and the status told the operator to move it away. A node retries until its log reads, so a flaky path gives it many chances. | The log's opening names the head too. A part that gives errors is never renamed, as it is checked when it is first opened. |
| One look-up during read errors deleted every file of history's index. We had reasoned that an index costs only time. But until it is whole again, each unknown id gets `not_here_yet`, and with an object store that means downloading all history. | The file leaves the index and stays on the disk. The page that failed is tried again, while the index is also made again, and whichever finishes first wins. |
| A load asked afterwards whether a checkpoint had given errors, and the job that tries files again could take it back in between. The load then dropped the log, or set the sound checkpoint aside. The simulator runs each job whole, and 26 starts of a real node missed the window. Two threads hit it within 1,000 loads. | A checkpoint is set aside by the error's own kind. A load that would drop the log fails if any checkpoint has come back meanwhile. A lock around the load was rejected, because a fetched checkpoint comes back by another way. |

## Damage that a load meets

**The problem.** A load that met a bad checksum still started the log afresh from the checkpoint, and fetched the rounds afterwards. That dropped every sound round after the damage. History keeps only what a round applied, so no peer can catch up from it.
Two simulated cases showed a loss, though a sound copy of every round existed. In one, the peer came back with an old disk. In the other, each of two members had one flipped bit, in different rounds. The head never saved again, and in the second case a close left the node `closing`, without the final state.
Random faults had missed it, because the simulator always keeps one member whole.

| Option | Result |
|---|---|
| Always fail the load, and wait for stand-ins | Not built. A node greets nobody until it has loaded. If only it had the damaged round's certificate, no peer could send that round. |
| Wait only if the rounds that were cut off are saved | Chosen, as every member has then held their certificates. A start also keeps the later run of the newest segment, if that has saved rounds. This alone mended the old disk, but not the two flipped bits. |
| Also make stand-ins of the sound rounds before the damage | Chosen. The log starts after its damage, so each member had forgotten just what the other needed. They are checked as a peer's are, since a segment may have rounds that were replaced. |

**A wrong guess.** We first waited only if a saved round came after the damage. That failed 1 of 8 placings of the two bits: a member with damage in its last round dropped the earlier ones that its peer needed. All 12 placings pass now.

**Tests.** `damaged_logs` in `crates/sim`. A group's node now seldom drops its log: 1 of 833 random worlds reaches that path, against 3 of 333 before. So a script there reaches it, and the first seeds no longer have to.

## What a fresh log leaves behind

**The problem.** That wait covered saved rounds of an open head. A load still dropped the log once the head had settled, for damage in an unsaved round, and for a round that does not replay.
We had guessed that the last two lose nothing. Scripts showed that each loses every saved round since the checkpoint if all members have it: one flipped bit in the same *open* round at both of two members ended the head.
`Pending` transfers were never lost, as each segment's opening carries them.

**The rule.** A round that a replay needs stays on the disk until a checkpoint covers it, and a member that is behind takes rounds from its own disk too.
Whenever a segment with such a round leaves the log, for whatever cause, it is set aside. The job that mends the log turns the sound, certified rounds of those segments into stand-ins, and the member runs them as it would a peer's.
So whoever lacks the lowest round gets it from a peer that has run its own copy, and then goes on from its own disk.

| Option | Result |
|---|---|
| Wait in all three cases too | Not built. An unloaded node would have to fill in history. An uncertified round cannot be waited for, though the sound one after it may be the only copy of a round that a peer has certified. |
| Write the stand-ins before the log is dropped | Not built. A full disk would keep a settled member from loading, and so from paying owners. Nor is it known then which rounds are certified. |
| Set the segments aside, and salvage when rounds are wanted | Chosen. It needs no room, and a certificate that comes later still counts. It costs disk, up to the log since the checkpoint, until the operator deletes `aside-*`. |
| Also delete the wait for saved rounds | Rejected. It keeps the open rounds that the member has signed, so one old flipped bit never makes it sign two headers of one number. |

Salvage now reads backwards and follows hashes, so a round counts even if the damage has taken its own certificate. It also runs for a member that finds damage while it is running, whose earlier segments used to be recycled once history had them.
One script then showed two members waiting for each other, as a member asked only peers that had greeted it. Now only a blank one waits for that.
The change also moved the bits that an older script flips, and so showed that a group's node waited for ever if neither mate had its damaged round. It now asks peers too.
