# The simulator, and what it found

## The problem

The contract, the hold step and one-round recovery can be checked in small models. Checkpoints,
pruning, client answers and fuel cannot, and the faults that matter are where those meet. So the
real member, store, guard and ledger run together on virtual time, with nothing rewritten but the
node's shell.

## Choices

- **Liars are real cores behind a rewriter.** A core of their own would be a second implementation,
  and would rarely get a head far enough to do harm. Rewriting has one gap: a liar's core disagrees
  with a victim that was sent another lane. So liars also sign any header that an honest member signs,
  and have a certificate as soon as all honest members have.
- **Real signatures.** A seed costs about 0.1 core-seconds with them, so a fake scheme was not worth
  a switch in the product.
- **Each seed uses only some kinds of fault**, and they fall inside bursts of requests. A fault on an
  idle head tests little.
- **Rules are watched as well as outcomes.** A hold sent ahead of the disk loses money only if a
  power loss and a stale close follow. Watching the rule catches it in the first seed.

## An assumption was wrong

We first assumed that a member that lost data is honest again once it has recovered from an honest
peer or its own watchtower. Seed 6131 forked a head within that assumption:

1. Of two members, one lies. It sends lane X, and signs the resulting header r. The honest member
   signs it too, and loses its disk before its watchtower has certificate r.
2. The member recovers r-1 from its watchtower. The liar now sends lane Y, and the member signs a
   second header r.
3. Snapshots on the second branch are saved, and the liar holds a rival certificate. If the hidden
   branch is the longer, it wins a close.

Seeds 2894 and 3654 showed the first half with an honest peer present. That peer refuses the second
version, so the head stalls, and is safe only while that peer keeps its own disk.

A repair was considered and not built: run 64 empty rounds after each start before holding, so that
the new branch outnumbers any hidden one. It would slow every restart, and it fails if the liar
first syncs a hidden header with other withdrawals, after which the ledger refuses the saved branch.

So the assumption is narrower. Such a member counts as a liar until the head has saved past every
round that was open at the loss. Its watchtower makes it safe to leave, not to carry on among liars.
`a_wiped_member_that_signs_on_among_liars_can_be_made_to_fork_the_head` keeps the counter-example.

## Bugs

Seeds are as they were when they failed; later commits draw other runs from them.

| Seeds | What happened | Fix |
|---|---|---|
| 39, 45 and 37 more | A full history refused all transfers. Only transfers make a checkpoint due, so it stayed full. | Refuse only once a checkpoint is pending, or at twice the limit. |
| 33553 | At twice the limit, the member refused the empty round that would have certified the checkpoint. | Allow a bounded number of rounds while it has a checkpoint to propose. |
| 820, 3738 | After `Settle`, a member that could not obtain the final snapshot left `pending` transfers unanswered for good. | After 10 s it answers from the history it has, `unknown` if need be. |
| 15619 | A flipped bit cut the log off from its checkpoint after the state had loaded. The member ran on from memory, and lost a signed round at its next start. | A start checks again after its last read. A running member fetches the rounds again when none is open. |
| 14073 (likely also 7458, 8336, 11959, 22421) | Repair restarted the log at a checkpoint that was not yet certified. Peers trust only the certified one, so a wiped peer could never return. | Repair goes back to the certified checkpoint. |
| 1497 | A member that reloaded its state announced a saved snapshot twice, against P3. | The announced number never falls. |
| 46086 | One old disk was enough to stop a head for good. The member had executed past the certified checkpoint, so it would not download it, and asked only for rounds that its peer had cut. | It asks for the rounds after the checkpoint, whose headers vouch for its own. |
| 89304 | A member signed round r and lost its disk. Some peers completed the certificate, and the others forgot the signature with the old link. The member fetched the certificate, so never signed r again, and those others waited for good. | A member passes on a new best certificate that it did not sign itself. |

None of these lost a saved transfer or paid a wrong amount.

The other failures were the simulator's own: copied disks that stayed full, handshakes with dead
processes, progress demanded of a head whose twin processes had sealed two versions of a round, and
the like. `crates/sim/tests/failed-seeds.txt` lists them.

## Known and left

- A member that replays past a checkpoint without writing it cannot rebuild a wiped peer until the
  next one is certified (seed 29951). It matters only if every other member loses its disk meanwhile.
  The simulator counts such a member as not yet recovered.
- A history too small for the rounds between two checkpoints stops the head until the operator
  enlarges it. The simulator does that for it.
- A transfer that went from `pending` to `refused` is offered again if the member crashes before it
  has logged that. This was seen by reading, and the simulator does not flag it: a wallet must
  already treat a refused transfer as one that may yet be saved.

## The mass close

400 heads of 8 members, 300 transactions a block, a window W of 44, and a few entries a head. Blocks
from the first request until every head has settled, on commit a78774a. One run of each: 650 s and
1.3 GB for all six.

| Case | Blocks |
|---|---|
| All end cooperatively | 2 |
| All close, half with stale snapshots | W + 3 |
| The same, with one honest member left in each head | W + 3 |
| That, under a flood just below the dispute fee | W + 3 |
| That, with 10-block rollbacks over the contests and the payouts | W + 8 |
| That, under a flood above the dispute fee for 2W | 3W + 3 |

Blocks that a fork replaces are not counted twice.

## Sweeps

| Commit | Seeds | Failed |
|---|---|---|
| e5ddc72 | 0 to 23,999 | 17 |
| a78774a | 0 to 19,999 | 1 |
| 4a13100 | 20,000 to 49,999 | 8 |
| ee47c5f | 0 to 99,999 | 2: seed 89304 above, and 9438, whose first deposit did not fit its head |

The last took 19 minutes on 10 threads of a busy machine. Its rarest paths, by the seeds that reached them:

| Seeds | Path |
|---|---|
| 1 | A member had to be let through to the ledger late in the window |
| 19 | Lost data left two versions of a round |
| 27 | Damage was found while running, and repaired |
| 101 | A receipt was backed by the settlement |
| 116, 143, 200 | A false checkpoint index, checkpoint piece or round was refused |
| 302 | A certificate outranked the member's own log |
| 588, 963, 1,684 | A rollback erased an `Open`, a `Settle`, a `Contest` |
| 1,626 | Liars contested in the last block |

So an honest contest at the very end of the window is hardly tried here. The ledger's own tests cover it.

All 22 mutants are caught, 16 of them within the first 100 seeds. The slowest are a window that runs
through a flood (seed 2556) and a read with no word from a peer (2080).

## A history that filled before a checkpoint was due

Seed 3155 stopped two heads with no fault at all. Their histories passed twice the limit before enough work had run for a
checkpoint to fall due, so members started no more rounds, and nothing could ever free the space. We had first taken this
for a setting that the operator must enlarge. But the gap between checkpoints grows with the number of entries, so the default
would have done the same to a large enough head. A member now stops only while a checkpoint is due. The price is that history
can pass its limit by up to one gap between checkpoints.

## The second sweep of 100,000

On `eef13f1`, eight seeds failed. Six were the full history above. Seed 51465 was the first to give a wrong answer: a member
that fetched a checkpoint kept its own rival version of that round in its log, and served a receipt from it (`e96d740`).
In seed 96179 both members asked to end and neither sealed. By elimination that is the full history too: no other gate applied.

The independent checker then caught what the simulator does not look at. For 50 ms after fetching a checkpoint, status still
claimed the history that the member had just dropped, because an upkeep job had looked before the rebase reached the disk.

Seeds 0 to 99,999 then ran clean on `27b132b`.

## After the change in pacing

New pacing gave every seed a new story, and seeds 0 to 101,999 found two more, neither caused by it.

- **62060, a real fault.** Rot took a member's newest certificate, and left the checkpoint of that round. A checkpoint
  counts as proof that its round is certified, so the member ignored its peers' copy, and held a snapshot that it could
  not have closed on. It now takes any certificate above its best, and holds nothing above that.
- **54845, a wrong check.** A member with an empty disk had no honest peer in reach until the head had settled, and then
  answered `unknown`, as it should. The check knew where a history starts, but not that it can end early. It now allows
  for that, but only for a member that has lost data, from 10 s after the final `Settle`.

At `a8d648b` all 102,000 pass. That commit still excused every member; with the narrower check, 40,000 to 64,999 were
run again, and pass.

## The sweep before 0.5.0

CI runs about 10,000 seeds, and they passed. At `b8680a1`, 100,000 seeds with lone members and 200,000 with groups failed 77.

| Seeds | Cause | In |
|---|---|---|
| About 24 | A rebuilt leader had passed the certified checkpoint without writing it, so nobody could catch up from it | The product |
| About 26 | A leader asked only its peers for history, and called gone what its followers had; a group refused a transfer that it had called `pending` | The product |
| 2 | A retired node never answered a transfer | The product |
| 1 | A member in doubt had no fuel to publish with, and did not ask for any. It now asks, and still waits. | The product |
| 13 | A follower that was cut off from its leader had to answer within 3 s, which nothing promises | A check |
| 5 | An ending wiped the last member while its watchtower had lost its data too | A fault outside the assumptions |
| 3 | A replaced process's late signature, a member with an empty log counted as recovered, a frozen node never switched off | The simulator |

The five looked worst, as the head settled below what was saved. Each trace showed the last two copies destroyed at one instant.
Our first mend of the late signature raised a false alarm of its own, at seed 1129: it took a signature of the certified header
for a rival. A few of the stalls were not traced, and may pass only because the fixes changed their story.

All but one of the product's faults were in groups, at about one seed in 4,000. A sweep of CI's size cannot be trusted to find those.

At `3c39b86` the 100,000 lone seeds and 200,000 wallet seeds passed, and five of the 200,000 group seeds failed. None lost money.
[Deadlines at a group's node](group-deadlines.md) has their causes.

## A rival that was none

The check that no rival is left at a hold went by the order in which signatures were *sent*. In one seed of 3,000 a replaced process sent
its rounds 99 to 101 late, in a greeting, after its successor had signed 99 to 102. The check took 102 for the rival, though that was on the
held chain, and the ledger already refused the other. It now follows the headers back, and counts only those off the held chain.
