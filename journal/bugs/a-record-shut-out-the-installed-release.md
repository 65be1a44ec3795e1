# A record about stays shut out the installed release

**Found by** a model tester, who read which records a staged program can log, and then tried it on real processes. No release had the bug.

**What happened.** With 0.9.0 installed and this release staged, a node keeps its folder in [the old format](../decisions/a-leaner-log.md), so that 0.9.0 can guard if the staged program fails.
Two orders logged a `Staying` record all the same. Release 0.9.0 then ended at its start with "a record from another release", and contested nothing.

| Before the staged program was damaged, and a peer closed on an old snapshot | Paid, of what was saved | With the fix |
|---|---|---|
| Nothing; an amendment; or a peer's order to stay | All | |
| A plain order to close, while the ledger was away | 0 of 20,360 | 21,560 of 21,560 |
| A stay | 0 of 28,240 | The order is refused |

The close logs that record in case a lost disk has signed a stay. It also does so if the ledger shows a close already, which is just when an operator would give the order. For the stay, the manual had only a warning.

**The fix.** The store says whether the folder is still in the old format. A node with such a folder refuses an order to stay. So none of its disks has signed one, and a close needs no record.

| Other ways | Trouble |
|---|---|
| Hide the close in a record that 0.9.0 ignores | It mends only the close. No trick lets 0.9.0 guard a later life. |
| Take the stay once the installed file has been replaced, with no restart | Release 0.9.0 does not tell the staged program where that file is. |

So a firm that has not restarted since the upgrade must do so before it stays, and may then have to name its snapshot.

**Tests.** In the simulator, `a_close_at_a_staged_program_logs_nothing…` and `a_staged_program_takes_an_order_to_stay_only…` each fail without their rule. `staging::released` has the close with the real 0.9.0.

## What else a staged program writes

The tester compared every stored type with 0.9.0's. The other new records, and the longer openings and trailers, follow only a stay. History's indexes have filters, which 0.9.0 passes over.
Release 0.9.0 took over a lone member's folder after checkpoints and reused segments, and at three steps of an amendment and after it. The staged program then took it back. Look-ups at both were right.

## Mates and watchtowers

That fix checked only the node that takes the order. Its watchtower, or a mate in its group, could still have 0.9.0 installed, and then had nothing to fall back on after the stay.
Reading for the fix, we found two more routes. A leader with this release installed logged its *close* with a `Staying` record, and a staged follower copied that. And a lone node could be restored, after a stay, from a backup on a machine with 0.9.0.

A check at the order cannot be enough, as a process that is down tells nothing. So safety rests on two rules that each process keeps by itself:

1. A log in the old format refuses every record of a stay. To the node that is a disk which cannot be written: it stops signing, says why, and guards from memory. Its group goes on without it, and 0.9.0 can still open its folder.
2. A watchtower that 0.9.0 has started reports an obstacle once it knows of a later life. So no snapshot is held on its word.

Both would stall the head, so the order is refused while the node is in contact with such a process, and the refusal names each. A group that has such a node logs no record for a close.

| Other ways | Trouble |
|---|---|
| Refuse the order unless every mate and the watchtower answer | One dead machine would then end the head. |
| Remember what an absent process last said | It still misses one that a restart has forgotten, and a dead one would block the stay. |
| Let such a mate take part, and raise an alarm | It would be one of the two disks behind a saved transfer, with no guard to fall back on. |
| Have the staged program exit at a stay | It would guard nothing between its restarts. |
| A field in the watchtower's reply | Release 0.9.0 takes no longer reply, and a node and its watchtower may run different releases. A header on the connection's opening says it. Mates of two releases never link, so they have a field. |
| A mark in the watchtower's folder | A backup would bring it to another machine. An installed program now leaves its release in the environment of the staged one, and 0.9.0 leaves none. |

The cost is that a mate which was away at the order guards nothing of the new life until it is restarted, just as if it had stayed down. Nothing notices an operator who puts 0.9.0 back in place of this release afterwards.

**What the simulator showed.** With a mate whose log had failed, the two others never started in the new life. Such a node can still greet, so they had formed no pair, and mates link only within one life.
Real nodes leave their place in the log to their next program, and start on that. The simulator had left this out, and now has it. A node that crashes in just that moment waits for the third, and its status says so.
A halted node's status also named only its first cause, which was the restart that it could not make.

**Tests.** `crates/sim/src/stays/tests/old_installs.rs` has a story and a mutant for each rule. `staging::released::stays` has a watchtower and a mate with the real 0.9.0, each present and absent at the order.
`staging::released` also has 0.9.0 contest alone at each node of a group and at a watchtower, with no stay.
