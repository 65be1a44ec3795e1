# Allowances in the checks

## The problem

Several checks had each gained an allowance for one false alarm, and each allowance covered much more than that alarm.
A reading of the checks found them. No run could have: a check that is off fails nothing.

| Allowance | It covered | It now covers |
|---|---|---|
| A rebuilt group may sign again, and vote with no majority | The rest of the run | The time until two of its nodes are whole |
| A rebuilt group may have two leaders in a term | The rest of the run | Only terms from before the rebuild |
| A round that was signed anew allows a fork | Every later round | The time until it is saved, and the ledger has a final header as high as its rival |
| `history_gone` at a group | Any mate's word, if the node that was asked lacked that history too | Its own or its leader's word, if no running node has it |
| Unanswered transfers, in the checker | Any node that gave no reply to `/healthz`, so also a hung one | The hosts that the ending takes away |
| Change that is listed as `received` | Any snapshot from before an upgrade, and all of them in a run that records none | Pages that were read before the upgrade ended |

Random worlds also never left a group to close by the stall limit.

## Choices

- **A group is whole with two nodes, not three.** That is what the promises assume. Waiting for the third would leave it unchecked for longer.
- **A follower is not judged by its own history alone.** It passes on its leader's answer, and learns only later that a part is gone. It could
  say `not_here_yet` until then, but that only delays a true answer.
- **The ending says which hosts were destroyed.** No probe can tell a destroyed host from a hung process.

## What they found

Plain seeds seldom get there: of 600 group worlds, 24 recovered from a rebuild and 9 ended by a group's stall. So we also ran builds whose dice were weighted.

| Worlds | Seeds | Reached | Failed |
|---|---|---|---|
| Lone, plain | 3,000 | | 0 |
| Lone, all with watchtowers, more lost data | 2,000 | 46 signed a round anew | 0 |
| Groups, plain | 7,600 | | 3 |
| Groups, more rebuilds | 3,000 | 1,045 recovered | 1 |
| Groups, nearly all ending in a stall | 2,200 | 1,153 closed by a group | 2 |

No double signature, fork or vote without a majority was hidden. The six failures had three causes:

- **Two: no leader, so no close.** One machine was gone and a second had restarted, so it waited for the first. Only a leader starts a close at
  the stall limit, as a node that is cut off sees a stall that isn't there. Two nodes now form a [pair](group-rules.md#a-restart-while-a-machine-is-dead), and this ending
  restarts one of them with no operator. The operator retires the lost node only if a second was down or out at the moment of the loss.
- **One: the stall began later than the check thought,** as a doubt ended and saved old rounds after the others had gone. See [deadlines](group-deadlines.md).
- **Three: `unknown` for bytes that were no transfer,** at a node whose leader had not answered in time. It now rejects them itself.

An upgrade from 0.4.0 passes the narrower feed check: 94 items of transfers with several payers were read after it, and all were right.
