# Amending an open head

## The problem

A new firm, a departure, a stolen head key or one more asset meant closing the head. That is a window with no money, and a new address for every customer.
`docs/internals/protocol.md` has the steps. This file has what was chosen in building them. Each alternative below was rejected by reading the code, and none was built.

## How history is checked after an amendment

About 60 places check a certificate, a receipt or a round against one `&Manifest`.

| Option | Cost |
|---|---|
| A new type for all of a head's manifests | Every one of those signatures changes, in nine crates and three clients. |
| Each manifest has the one before in its bytes | An `Amend` of 16 members passes the ledger's 16 KB at the third amendment. |
| **A manifest carries the earlier ones outside its bytes** | `amends.previous` pins them. No signature changed, and an operator has one file. |

The price was that `verify` accepted old keys, which [let them make up history](../bugs/former-members.md). Whoever keeps a best certificate must still rank by edition. Views and kits also grow by up to 4.7 KB for each amendment, which is why there are at most 256.

`/v1/manifest` still gives the first manifest. Programs compare its hash with a head id that they trust, and an amended one would pass that test whoever wrote it.

## How a running member turns

Twelve modules hold an `Identity`, and go by places in it.

| Option | Cost |
|---|---|
| Restart the node at the turn | Clients lose their connections, and the state takes seconds to load. |
| Let every module hold two manifests, and carry both on each link | A cost in every round, and in the code that was being rebuilt for speed. |
| **Drop the links, give the modules a new identity, and recover as after a start** | One handshake. The state and the waiting transfers stay. |

If members and keys stay, not even that happens: links go by the edition that brought the present keys. An ordinary poll pays two comparisons, twice.

The design had a member turn once the last old snapshot is *saved*. That cannot be the rule for links. A member that has saved it turns, and then one that lacks its hold could never get it.
A restart would also have to remember on which side it was. So **the best certificate alone decides.** Two things follow:

- The last old snapshots may be held by the new members. Holding only new headers would keep receipts simpler, but a joiner has saved nothing, and may not seal 64 rounds past that. So a receipt's holds may be the next manifest's.
- A member can still miss the last old certificate. Guards send that one to the ledger too, which costs at most a fee. Without it the simulator finds a head that stalls for good (`keep-the-last-header-back`).

## The state

Places shift when a firm leaves, and entries store their lane's place. One pass rewrites them, and a join skips it. A checkpoint that is being listed reads those same fields with no lock,
so the turn first lists its rest into memory. Putting the turn off until no checkpoint is pending would avoid that, but then nobody could know the last old round 64 rounds ahead.

## Rules added to the design

- At least one head key stays. Otherwise no member is safe at any step.
- A key never changes its member or its use. So a head key leads to one funds key in all manifests, and an old kit can find its member.
- A joiner may close with a certificate of the announced manifest. Otherwise it would first need a `Sync`, which liars can delay.
- A joiner signs no seal in the agreement, so nothing showed its consent: anyone's card would have stalled the head. Each approval now calls its node under the new manifest.

## What failed

- In 21 of the first 200 seeds with amended terms, one of two things went wrong. The ledger refused a close whose certificate a turn had outdated. And a member on an empty disk called its peers' certificates false, until the ledger had shown it their manifest.
- At first a joiner fetched the state at the turn, while the head waited. The ledger's headers are no target for catching up earlier, as the last is 10 blocks old by then. So members take its link from the announcement on, and show it their best certificate every 50 ms.

## Three ways to lose money that were only documented

Each now has a test that failed first.

| Loss | Rule |
|---|---|
| The earlier members put their own key on a joiner's account, and spend what it is paid later. | A joiner seals nothing on a state in which one of its accounts has a key that its address lacks. The others check the same at their approval, so that an honest head does not stall. |
| A leaver's deposit is credited after the agreement, and those who stay take it. | Its proposal waits for its deposits. A view does not say whose the absorbed ones are, so it waits for all that were absorbed when its own was last seen. |
| A watchtower goes by the ledger's fee, and vouches for snapshots under a far higher one. A liar then brings that fee in, and closes. | It vouches for a snapshot only with a reserve for that snapshot's manifest. The approval asks it first. |

The turn could instead have cleared a joiner's keys. That needs no check, but it is a new rule of execution for every model and reader, and wallets expect only a `Rekey` to change a key.

A change of the header's hash moved the simulator's seeds, and one then found an older bug. A node on an empty disk called its watchtower's certificate false if the ledger had yet to show it that manifest.

## A group's new key

Mates knew each other by the one head key. They now sign with the present key and the coming one, and either will do, so nodes can turn and restart in any order.
Peers keep a group's signed retirements and hand them back. One under the old key looked like a forgery, and would have ended every link. It is now ignored, and replaced when the group signs it anew.

## Under load

`scripts/amend_trial.py` amends a head that saves 20,000 transfers a second. The aim is no refusal, and no wait over 500 ms.
These runs used the `quick` profile on 32 cores shared with other work, at a load average near 100. Blocks took 0.5 s, so a joiner had about 5 s to catch up.
Each run passed the audit. The last refused one transfer, for a reason that was not recorded, and the others none.

| Amendment | Members | Entries | Longest wait in each run, ms |
|---|---|---|---|
| None | 4 | 200,000 | 87 |
| A term | 4 | 200,000 | 226 |
| A firm joins | 4 | 200,000 | 230, 210 |
| A firm joins | 8 | 1,000,000 | **2,185**, 461, **3,987** |

So a head of 8 missed the aim twice. The first run stalled at the turn, and its logs were not kept. A joiner that is not yet level would explain that.
In the other two, links and recovery took a member 56 and 37 ms. The last had a p99 of 1,066 ms in the second of the turn, and its longest wait 8 s later.

Reading the code then gave two causes that grow with the state:

- The turn did not wait for the joiner, which had 10 blocks, less up to 3 s until it next dialled. Guards now hold the `Amend` back until it is level.
  Holding the *approval* back instead would be as simple, but one member could then show the state to a firm that the others never accept.
- The turn listed a pending checkpoint into memory, though a join changes no record unless the joiner owns something. It now skips that. A departure still pays it.

Afterwards the same join, on a quiet machine, waited at most 78, 68 and 60 ms. The old code was not run there, so it is not known how much of the gain is the machine's.
The announcement came only about 1.2 s later than without a joiner. So on that machine the old 5 s would probably have been enough.

A new head key waited 108 ms and a new asset 24, in one run each. The one departure was done in 12 s, but the run was cut off at 50 s with no report. At 500 transfers a second, one waited 26 ms and passed the audit.

## On the clearing day

With 0.9.0, orders waited up to 3.5 s at an amendment. The aim is 1 s. We guessed at a wait for the ledger's next block, as those are 3 s apart, and at dials that cross. Both guesses were wrong.

A small day had 6 members, one of them a group, 2 wallets and 300 orders a second, on three cores of a busy Zen 5. At its three turns, a member had new links and was voting again after 31, 35 and 48 ms, crossed dials included.
No order of those seconds waited over 0.3 s. On the full day, on a quiet Zen 3, the links were back after 0.1 to 0.2 s. Its long waits came in spells of the one disk that 24 nodes share, with or without an amendment. With the changes below, its members voted again 0.05 s after each turn. So two things were left:

- **A departure grew with the state.** It rewrote each entry's lane, and first listed any pending checkpoint into memory. With 4 million entries, on a core for each member, one waited 425 ms where the other seconds had under 50.
  An entry now keeps its lane as of the *seating* in which it was stored, and a small table gives the present one. A frozen book copies that table, and notes the leaves that move. So nothing is rewritten, and the special case for checkpoints is gone, also from a stay.
  Four such runs then waited 91, 107, 112 and **4,829** ms. That last one stood for 4.5 s about when its turn was due, just as other work took the machine's load from under 100 to 500. Its logs were not kept, so a stall at the turn is not ruled out. Nine small runs under that load waited 134 to 168 ms.
- **Wallets [dropped their member](../bugs/held-by-the-next-members.md)** at most turns.

One starved run of the day had never finished its join, its changes of key or its upgrade. To see whether a bug hid there, we gave the small day 6,000 orders a second on two cores, so that orders waited 67 s at the median.
The departure took 42 s, the join 69, the new head key 46 and the upgrade 36, of which 23 were the staging commands. All ended, with no violation.
The driver makes one change at a time, and that run's departure ended at 161 s. A join may then wait 45 blocks for its joiner, and takes 23 more, which is past that run's close. The others never began.

## What is left

1. A member that leaves still answers reads, and any member still streams certificates. During an amendment those are only as good as a member that stays.
2. The simulator's world for changing members has lone nodes only, and its liars only close and forge. Groups and watchtowers meet such changes only in `tests/processes/amending.rs`.
3. A joiner that replaces an account's key after the last approval stalls the head at the turn, and it must then close.
4. If a head settles on the old manifest's last header, a node that had run the next round pays pages only once the settlement is final.
5. A departure still rewrites every open offer.
6. A joiner once logged that it could not keep a copy of rounds ("failed to fill whole buffer"), and went on. By reading, its search for sound rounds met a segment that was being shrunk.
