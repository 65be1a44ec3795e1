# Never signing twice

## The problem

A member that loses its disk asks its peers what it had signed. If they all collude, they keep one certificate to
themselves, let it sign and save another chain, and show the hidden header to the ledger whenever they like. Its number is low,
so it seems that any later certificate beats it. It does not: if the hidden header paid a withdrawal, the ledger refuses
every header that does not follow on from that. A review showed this 500 snapshots after the loss. The honest member could not
even close, and did not notice, as it took any certificate with a known number for its own.

## Options

| | Protects | Costs |
|---|---|---|
| Close after every lost disk | Everything | The head, for all members |
| Put a new header on the ledger after a loss | Once that is final, if the loss is seen and peers do not hide over 64 rounds | 64 empty rounds and a fee |
| The same at every start | Also an unseen loss | That at each restart. Not built. |
| Send whole rounds to the watchtower | Everything, with no stall | The head's whole traffic again. That is what a group does. |
| Send each header's number and hash first | Everything | A round trip and a sync, measured below |

We use the second for everyone, and the last for a member with a watchtower.

## When to send a mark

Sent as soon as the round has run, its sync overlaps the member's own. But then a power cut can leave a mark for a round that is on
no disk. The member cannot tell that from a lost disk, so it must assume that it signed, and wait for a new header to become final:
about 12 blocks. Sent after the local sync, that never happens, and every save is slower. We built both; the second is d2e6357.

In the simulator, with 5 members, syncs of up to 1 ms and one transfer at a time, the median save takes:

| One-way delay, up to | No watchtowers | Beside the local sync | After it |
|---|---|---|---|
| 0.15 ms | 2.6 ms | 3.3 ms | 4.2 ms |
| 2.5 ms | 10.9 ms | 20.3 ms | 21.1 ms |

| Power cut within 4 ms of a payment, 200 seeds, 3 members with watchtowers | Beside | After |
|---|---|---|
| Of one member | 0 stalls | 0 |
| Of all members at once | 34 stalls | 0 |

With real processes (`examples/tower_cost.rs`: 5 members, a debug build, three runs of 3 s in turn), the medians were as follows.
The 32-core machine had a load of about 70 from other work, so only the order means much:

| | Before marks (90470bd) | Beside | After |
|---|---|---|---|
| No watchtowers, one payer | 9.5 to 10.9 ms | 9.7 to 11.8 | 9.1 to 10.8 |
| Five watchtowers, one payer | 12.5 to 16.6 | 13.7 to 16.2 | 16.5 to 18.8 |
| Five watchtowers, five payers | 19.5 to 25.9 | 24.3 to 25.6 | 23.6 to 39.0 |

So on one machine, marks beside the sync cost less than these runs can show. A distant watchtower costs a second round trip
either way. Marks have not been measured on a quiet machine, nor under the main job's load.

We overlap. The stall needs every firm to lose power in the same millisecond, and costs only time.

We looked for a way to have both, by sending the log's durable position with each mark. It fails: a backup taken while the head was
idle has exactly the position of a disk that crashed before its sync.

## The protocol

The obvious one has a message for each mark, acknowledgements, and a separate catch-up. Instead each side sends *everything*
each time: one certificate, at most 64 marks and one doubt, usually under 2 KB. Then a later contact replaces an earlier one, so the watchtower
writes only the newest of those that came during its last sync. A reconnect, an idle check and the repair of an old
disk on either side are all the same message. Release 0.4 sent only changes, which is why a watchtower on an old disk stayed stale
and "ready" while the head was idle.

Things that the plain rule "refuse a second hash" missed:

- **A doubt must be on the watchtower's disk,** in the same write as the new mark. Otherwise a second restart forgets it, and holds.
- **"Hold nothing in doubt" deadlocks.** Rounds may run only 64 past the saved one, and a member that starts on an empty disk
  learns what is saved from holds. So it still holds below the first doubtful number, which both chains share. Pacing also waits
  for saves, so the rounds up to the highest mark bypass it.
- **Marks count only from a process that has the watchtower's certificate.** An old process that wakes up could otherwise mark a
  continuation of its own fork, above a certificate that has replaced the conflicting marks.
- **A lone node's duty to publish must be logged.** The first version kept it in memory, and a restart within a block of
  recovering left the hidden header alive for good (`forget-lost-data`).
- **So must a group's, and every node must read it.** Followers logged it, and a new leader went by its own memory. The head
  settled on hidden fork 9 instead of 74. The image that fills a node in lacked it too.
- **The doubt must be in the member's log as well.** We had taken the watchtower's disk for enough. If that was lost, or the
  watchtower taken away, one plain restart forgot the doubt, though the two had been in contact. Logging only the doubt is not
  enough either: peers can stay away until the watchtower has lost the marks, so that no conflict is ever seen (`log-only-doubts`).
  So the member logs its whole memory whenever it recalls a mark, or a doubt changes. Its own marks need no record, as their rounds have one.

Marks gave reads a better barrier for free. The watchtower's reply bounds what any process with the key has signed, so a read waits
for that round instead of for every peer. Merely checking that the reply shows nothing beyond this process is not enough: a paused process can
run a buffered round after taking the read's value, and then looks level. So the value is taken again.

## The alarm

The ledger's header can be thousands of rounds old, so the member reads its own from disk, once for each new header. A logged round alone
may be a version that was given up, and a false alarm closes the head. So the own header counts only if hashes link it to a certificate.

## A stall that this uncovered

With these changes the simulator's seed 62 reached a case that holds by hash had opened. Bit rot took the newest certificate from the
log and left a checkpoint of its round. The member then had no hash to compare its peers' holds with, saved nothing,
and so could seal nothing. It now logs that certificate again when it has caught up.

## A watchtower's readiness

"Not ready until it has heard its member" would be the honest answer after a start, but an operator starts the watchtower, waits for
`/readyz`, and only then points the node at it. So it is not ready only when it *knows* that it is behind: the ledger has a
higher header, or a write failed.
