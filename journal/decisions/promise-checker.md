# The promise checker in 0.5.0

The checker was rewritten for version 2, groups and lasting history by someone who wrote none of them, from the docs alone.
Its own receipt verifier gave the published verdict on every vector but one, where it raised an error on a malformed receipt.

## What became stricter

| Before | Now |
|---|---|
| `unknown` was wrong only inside the history that a member's status showed. | It is wrong for any transfer whose snapshot any client knows of. So is `pruned`. |
| A wallet could forget an unpaid id with its journal. | No wallet may forget or change an ending. |
| A fault of a member could stall the head. | A fault of one node of a group lasts until the head has saved 64 snapshots without it. |
| Nobody read old history again. | Every node serves all of it again after the faults, and the survivor after the ending. |

The wallet's scripted drills went with `accept-gap`. Journals are now damaged, restored and deleted at random, under two wallets.

## What it found

| Fault | Found by |
|---|---|
| A pending order that nobody waited on was forgotten when the head settled. | The first two runs |
| A follower whose link to the same leader was replaced never joined again, while status showed slack and no lag. | A partition of a follower |
| A stopping follower said `unknown` to a resend of a saved transfer. | SIGTERM under load |
| With an object store, a wiped node never filled in its history. | Wiping every disk in turn |
| A group with one damaged log and two empty disks never got a leader. | Damaging all members but one |
| The same, when the two others begin to fetch the damaged node's checkpoint. See [group rules](group-rules.md#a-leader-with-only-a-checkpoint). | `--groups 2 --members 3 --faults lose_group lose_all_but_one`, in 2 of 6 runs |

Each was a wait that never ended, or a missing answer. No run showed a wrong payment.

## Where the checker was wrong

- It took a transfer's first outputs to a payer for the change. The product takes the last, and the docs name neither.
- It held feeds that release 0.4 had served against today's rule for change. Those items are now left out, and their cursors still compared.
- It took `pending` after a damaged wallet cache for a forgotten ending, though the manual says that history is read again.
- On separate machines it reported 17,317 dropped transfers. A destroyed host closes no connection, so the harness took
  those for live. All had been sent to the 13 destroyed hosts, the first in the second of their destruction, and none to the two survivors.
  A connection now counts as live only if its node answers `/healthz`. That run was not repeated.

## Runs on separate machines

[On separate machines](../../checker/README.md#on-separate-machines), five groups on 15 hosts took 107 faults in 10 minutes, at about 1,000
transfers a second: 36 power losses (12 of a whole group, 2 of all hosts), 25 partitions, 16 deleted data folders, 11 pauses, 9 slow
disks, 4 lossy links, 3 SIGTERMs and 3 destroyed hosts. Then 13 hosts were destroyed, and one group exited on its last two nodes. All
731,174 saved transfers and every payout were right. The only transfers left unanswered were sent to those 13 hosts as or after they were destroyed.

`workloads/random-faults.toml` puts 16 members through 54 faults that the driver makes, and ends in a lone exit. For
real ones, keep only its `vanish` and `close`, run it [across machines](../../docs/internals/bench.md#across-machines), and break the hosts
from outside. Such a run had 52: power losses that dropped unsynced writes, deleted data, partitions in one or both
directions, pauses, lost and reordered packets, and slow disks. It saved every transfer at 2,000/s and broke no audit
rule, and the last member was paid 2 blocks after the window. The file as it is gave the same on those machines.
