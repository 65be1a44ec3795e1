# A logged transfer is never refused

**The problem.** A transfer that had been answered `pending` could later be `refused`, if a round skipped it. A backup from between the two answers
still had it as `pending`, and offering it again would pay what its sender had been told had no effect. So each start guessed which of its chunks might
have been refused since, from whether the folder looked like a copy, and from a ledger height and a clock time logged with each chunk.
Wrong guesses went both ways. On real processes, moving a folder dropped a `pending` transfer. In the simulator, a volume's snapshot paid a refused one.

**The rule.** Once a transfer is in the log, its only outcomes are facts about the head: saved, or rejected for good. No old disk can contradict those, so every
start offers everything, and nothing is guessed.

What follows from it:

| Consequence | Why |
|---|---|
| A node that is catching up judges by the state that it has | It used to log anything, unjudged. Such a transfer could now stay `pending` for ever. |
| A skipped one is set aside, and screened again | It must not sit in the lane, where it would cost peers, count as a stall and block its rivals. |
| A child is rejected with its maker, as `input_never_made` | Nothing else would ever end it. An entry's id does not name its maker, so history cannot show this. The member remembers the last 65,536 entries that rejected transfers would have made. |
| One that waits takes only its token's room | Otherwise one client could fill the member for good. Past 65,536 they count again, which bounds memory. |
| What earlier releases logged is checked against the rounds since | They did refuse. The record `Refusable` names their chunks, and is emptied once each has been looked at. |

**Options.**

| Option | Verdict |
|---|---|
| Put restored chunks straight into the lane, as before | They then have no place in the screen, so a child sent after a restart would be refused. They go through the same review as skipped ones. |
| Keep a chunk in the log until all its transfers have ended | One waiting transfer would pin 32 KiB in every segment's opening. The chunk is cut down to what is left. |
| Hold back a maker's answer until its children have left the lane | A stall would delay an answer that is known. Rejecting all logged descendants at once, in one write, is simpler. |
| Give orphans the code `input_spent` or `expired` | Neither is true, and checkers verify both. |
| Stay `pending` where history is gone | A restored disk would keep long-saved transfers open for ever. `history_gone` is no refusal, so it can end one. It is said only once a saved snapshot lacks the input, and no logged transfer makes it. |

**A wrong guess.** Restored transfers were first left out of the member's limit from the start. A new leader then took a full load on top of a full log. They count until they have been screened.

**Found by a second reading.** `Refusable` was a set of hashes. A client that resent a single transfer after the upgrade made a chunk with the same hash, so a restart
took that for the earlier release's too, and dropped a transfer that this release had called `pending`. Each hash now stands for one chunk, and leaves the list with it.
Going by position was tried first, but the list can be written while an `Ended` is still to come. Also, a maker that the screen rejected, as expired or unbalanced, left its logged child waiting for ever.

A resend used to join its first copy by id, which was sound while witnesses could not go bad. With a `Rekey` they can: a copy by the new key joined one by the old,
was never offered, and stayed `pending` for ever. Copies now join by id and signers, which also replaces the second index, by bytes. Keying by bytes alone would have pinned each client's whole frame in memory.

**What went.** `arrivals.rs`, `doubles.rs`, the records `PendingAt` and `PendingSinceDoubt`, `drop_restored`, and the search of the log for runs of restored chunks.

**Found by telling the old scripts again.** The first tests of this rule had lost many stories of `refusals.rs`. Four of those failed when they were told for a disk that 0.7.0 had written.

| Story | What happened |
|---|---|
| A transfer became `pending` on a restored disk, which was upgraded before it had fetched a checkpoint. | It was dropped. |
| So did a resend of one that had been refused. | It was dropped. |
| A backup of a new disk had a transfer that was refused later. | It was paid. |
| Resends after the upgrade, and then a restart. | They counted twice against the limit until the state was loaded. |

The first three had one cause. A chunk was dated by the last snapshot that its disk had saved, which says nothing on a disk that is behind. Release 0.7.0 noted the height and the time for exactly those chunks,
and we had thrown that away with its guesses. A round now counts only if the member's own seal of it is no older than that note. Nothing new is written, and this release's own chunks need none of it.

An earlier release's chunk has no such note if no ledger was in sight. We first took a disk that had saved nothing for a new one, and offered its chunks. That paid a refused transfer from a backup of a new disk.
The special case went. If a fetched checkpoint hides any round that may have skipped the transfer, it ends `refused`. Those releases allowed that ending after `pending`, and a resend is then new.

**What remained.** A child waited until it expired, if its maker was only in a round that was replaced, or was rejected only at another member. [Watching makers](watching-makers.md) mended that.

**Tests.** `crates/sim/tests/sim/pending.rs` replaces `refusals.rs`, whose scripts all needed a refusal after `pending`. Nine of its scripts failed before the change.
Every simulated run now fails on any `refused` after `pending`, and so does the checker.
The simulator also required each `pending` transfer to be offered after a restart. Seed 904 failed that with one that rightly waited for room, so such a one must now still be in the log.
