# The first record under beats

Beats, the early sync, the log's writes through io_uring and the groups' new step all changed what is on a disk when a signature leaves.
So someone who wrote none of it recorded what clients sent and got back under faults, checked that against the promises, read the changes, and read the changed tests.

No record has a lost or wrong `saved`, a double spend, a stale read or a wrong payout. One run led to a loss for outside owners, which is [described below](#a-signer-could-lack-the-final-round) and has been fixed.

## What was checked

| Promise | How the record was held against it |
|---|---|
| P1: `saved` is signed by all, and stays | Every certificate and sampled receipt was verified, and every `saved` must name its snapshot in the chain that settled. After a power cut of all, one node alone must be able to enforce all that was told. |
| P2: value is conserved | The chain was replayed from the clients' own bytes, and compared with each header's totals and the ledger's payouts. |
| P3: reads and streams never fall behind | Each read was compared with the replay, and with the newest snapshot that any client had been told. |
| P4: nothing is dropped | Each transfer needs a final answer. One that was `pending` was only looked up, and one that was sent once and `refused` must never apply. |
| P5: one member exits in time | Endings came under load, most with a rollback, and several with a stale close. |
| P6: a deposit ends once | Each was followed to its credit or its refund. |
| W1 to W3: an id is paid once, and its ending is true | Orders were compared with the chain, while wallets were killed and their journals restored, damaged or deleted. |
| [faults.md](../../docs/concepts/faults.md): the head goes on by itself | After each fault it must save again and fill in its history. Before the ending, no node was restarted to get over an I/O error. |

## The runs

Two checkers were used: [the project's](../../checker/README.md), and an outside one. That one was taught format 3 with the header hashes of the project's checker and Python client, and then caught 21 of 21 doctored records.
Heads had 2 to 4 members, on a machine that was busy with compilers. So these runs show no speed.

The first set ran on `8df48ff7`, after the last change to the protocol. Both sets used the development profile, which has the assertions on.

| Head | Ending | Faults | Saved transfers | Violations |
|---|---|---|---|---|
| 4 lone members with watchtowers, two wallets, power cuts, 11 amendments of terms | A watchtower contests alone | 30 | 217,396 | 0 |
| 2 groups, power cuts | Stale close | 31 | 163,162 | 0 |
| 3 lone members with I/O errors, damage, backups and a full disk | Faults throughout the close | 15 | 142,576 | 1, see below |
| A group and a lone member with watchtowers and wallets, upgraded from 0.7.0 under load | Agreed | 16 | 77,754 | 0 |
| The project's checker: 3 lone members, a watchtower, an object store, rival wallets | The others vanish | 27 | 78,032 | 0 |
| The project's checker: 2 groups, partner wallets | Two nodes are left | 18 | 18,359 | 0 |

On that build, 49,554 transfers were also sent once each to a failing group, and none that was `refused` was saved. Three whole lives of a head, with floods and rollbacks, paid out exactly.
A pair of wallets took 7,828 ids under 22 faults, and paid none twice. Thirty of those got no final answer. A repeat left 71, all dated after the order to end, and all told to go to [the next head](../../docs/operate/new-head.md#every-order-needs-a-date), as documented.

**The final record** ran on `a76a10ac`, which has the fix.

| Head | Ending | Faults | Saved transfers | Violations |
|---|---|---|---|---|
| 4 lone members with watchtowers, two wallets, power cuts, 6 amendments of terms | A watchtower contests alone | 17 | 105,824 | 0 |
| 2 groups, power cuts | Two nodes close alone | 18 | 105,234 | 0 |
| 3 lone members with I/O errors, damage, backups and a full disk | Stale close, contested with a full disk | 17 | 105,500 | 0 |
| A group and a lone member with watchtowers and wallets, upgraded from 0.7.0 under load | Agreed | 16 | 106,451 | 0 |
| The project's checker: a group, two lone members, partner wallets | `headwater exit` | 12 | 46,960 | 0 |

There, 20 of the 23 reproductions of 0.7.0's bugs pass, one of them once it follows the changelog's `wallet init --after`. Two use `sweep`, which is gone, and one needs builds of 0.4 and 0.5.

Earlier builds with beats had ten more records, with 176 faults and 2,250,100 saved transfers, and no violation. One was of two groups that saved 20,000 a second.
Of the reproductions of earlier bugs, 125 were tried on `a76a10ac`, and 115 passed. Seven need builds that were not at hand. Two set up a refusal after `pending` or during a catch-up, and one a close
by restarted nodes, which this release has changed on purpose. Those that use `sweep` were left out.

The outside checker was loosened in one place. It called it forgetting when a group's node said `unknown` to a resend of a saved transfer. That is now allowed after 2.5 s, as [groups.md](../../docs/operate/groups.md#deadlines) says, and happened 2,263 times in the two tables.

**Not tried:** lying peers, 16 members, assets and swaps, and amendments that change members or keys. A power cut here is a kill that drops what was not synced, so it cannot show that the kernel keeps a synchronous direct write.
Write errors reached every append only at the nodes whose io_uring was made to fail.

## A signer could lack the final round

**How it showed.** A member's disk was full during a close, and the two others lost their data. All were paid. But the first member showed one missing snapshot, the last, and the others stayed `closing` until it had room and was restarted.
It had signed that snapshot on its inputs alone, and could not write the round.

**The cause.** A signature used to mean that the round was in the log, and [exit.md](../../docs/operate/claims.md#outside-owners) rests on that: every member that signed the final snapshot has it. It now means only that the round's inputs are there.
A start and a new leader run those inputs. `claim --data` did not, and nor did a load that began once the settlement was known.

**The reproduction.** Kill a member just after it signs. Its peer exits on that snapshot and hands out no data. `claim` with the first member's folder then fails with "this data gets only as far as 5", where 6 is needed.
It pays under 0.7.0, and if the kill comes 2 s later. It failed three times of three before [the fix](../bugs/a-signed-round-was-only-chosen.md), and passed three of three after it.
The tests are in `crates/sim/tests/sim/final_rounds.rs`.

**The stall that showed it** had a second cause: peers were served only from the disk. A member whose disk has failed or hung now also gives them the certified rounds that wait in its memory (`unwritten.rs`).
Letting the store show what a failed log keeps would have been shorter, but a hung log never reports back. The test in the same file failed first.

**The wrong guess.** The reading below had passed over this. It asked whether the inputs are durable before a signature leaves, and they are. It did not ask who else reads the log.

## A stretch of damaged rounds stalls the head

A backup that was unpacked over a lone member's folder stalled the head for 34, 34 and 36 s. Each load found only the next few bad rounds, and the pause between loads doubled to 8 s although every one made progress.
With that pause mended, three such faults took 1, 16 and 21 s. The last needed over a hundred loads, because each mended one round. A load starts from the checkpoint, so with a large state this will take far longer.
A replay that meets damage now reads on to the log's end, which notes all of it, and the next load waits until no round is lacking. Scanning only the damaged segment would still have
taken a load for each segment. `a_stretch_of_damaged_rounds_is_fetched_at_once` counted 16 failed loads for 16 rounds before, and allows two.

## Chained transfers that stayed unsaved after a kill

[An earlier trial](a-leaner-executor.md) left some unsaved, and the benchmark's own clients were the cause. In a repeat, 210 were left. All were chained, and the last answer of each was `refused`.
Each transfer backed off by itself, so one child was resent at 45.806 s, just before its parent, and its next try fell after the end of the run. The driver has been changed since, and that was not tried here. None was `pending`, so this is not [the orphaned child](../bugs/watching-makers.md).

Under a heavier overload the audit reported a broken rule 4 for contested pairs of which neither was saved, in a run where 130,000 transfers ended as `refused`. That could as well be a missed limit, but it is what [rule 4](../../docs/internals/bench.md#the-audit) says, so the audit was left as strict as it is.

## Reading

I read the log's writer and its ring, the frames that borrow parcels, choosing and running a round, beats, holds, marks, the group's log and relay, the ledger's snapshots, batched signature checks, and the turn of an amendment.
I found no signature, hold or answer that leaves before what backs it is durable.

## Changed tests

These verdicts come from reading the changes.

| Change | As strict as before? |
|---|---|
| `c3dd3910`: no transfer is lost while its round is open | Yes. It waits one more block, only if a round is open, and then makes the same demand. |
| `e6f7d3ab`: nothing undated is paid from an old disk | Stricter, as a known issue now passes. It adds a block before the refusal, so a refusal in the same moment as the backup is no longer tried. |
| The simulator's rules for a signature, a majority and a mark | Yes. Inputs count only if they are durable, decide that very header, and have the chunks that were sealed. They assume that every reader runs them, which was the bug above. |
| `with_an_unsaved_round`, `a_round_that_a_start_has_read_…` | Yes, for what a disk now has at that moment. Damage to a whole round that has no certificate at either member is no longer sure to be tried. |
| `a_file_that_never_reads_again_…` | **Looser.** One of four cases waits a block, so it shows only that a newer checkpoint takes the unreadable one's place, and not that the copy is durable at once. |
| `a_follower_with_a_slow_disk_joins_…` | Yes for the product, as the old case still must pass. Its mutant may now be caught with a disk up to 12 times slower. |
| `3339322b`: the grace after a start in an outage | **Looser, with cause.** The bound of an exit gains up to 13 s, which the protocol documents, after any first view that took over 1 s. |
| `5ae19364`: the liar with a low height | No check changed. That lie now goes to all honest members, so telling it to only some is not tried. |
| `25a3b4fc`: a liar's own copy of a transfer | **Looser, with cause.** Only the ids that a liar built itself are excused, also if it never sent them. |
| Three new lies | They shift the draws, so recorded seeds with liars may no longer replay the fault that they were kept for. |
| Pacing's unit tests | Yes, for the new rule. |
| `a_new_leader_signs_what_its_log_holds_…`, `a_round_that_a_deposed_leader_ran_…` | Stricter, and the same. Both keep their mutants. |
| `fail_together`, and the closing frame after 8 ms | Yes. No assertion went with io_uring. |
| Checkpoints count steps, `three_members_agree` | Yes. Images are still compared whole. The exact count of pieces is pinned in other tests. |
| `disks_that_are_lost_in_the_midst_…` | Yes. It asks for every round, where it waited for a file. |
| The owed header after a restart, and 15 reasons to skip | Stricter. The first tells the guard by hand, so it does not show that a node does. |
| Both audits, for amendments | Yes. A joiner's total is left out only if it is 0. |
