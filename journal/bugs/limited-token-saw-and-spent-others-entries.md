# A limited token learned of others' entries, and spent where it was not listed

**Found by** a model tester, reading the code, and then shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With a false signature, a stranger's unspent entry gave `input_missing`, and one that never existed `bad_witness`. So the mask was the oracle | The mask worked out for itself what a missing input is told, and knew nothing of signatures, a close or a settlement | The member is given a stand-in with random inputs, as soundly or falsely signed, and its answer is passed on |
| The `next` of a list of entries counted all entries that the head had made | It was the state's own sequence number | It is sealed with a key drawn from the head key |
| A token that listed a firm's plain address spent a customer's account under that owner | The server checked witnesses' keys, and one key spends at many addresses | The listed addresses go with the submission, and the member holds each input to them as it judges the transfer |

A second model tester found two more routes. A stranger's entry, named before a spent one of the token's own, turned `input_spent` into `input_missing`. And in a stall the
mask could not read who held an unspent entry, so that alone gave `unknown`. Now the member itself judges as if unlisted entries did not exist, with no read. The stand-in
replaces only strangers' entries, and is asked again until its answer rests on none.

## Options for spending

| Option | Verdict |
|---|---|
| Read the inputs' holders before submitting | A barrier on every payment, no `pending` in a stall, and a chained input is in no state yet |
| Remember in the server where the token's own outputs went | Still a barrier for money received, and a cache to bound |
| **Check where the member screens its lane** | Chosen. It sees the state and the lane's own outputs, and an entry's address never changes |

## Options for the cursor

| Option | Verdict |
|---|---|
| Count the address's own entries | A spend between two pages would skip one |
| The last entry's id | It may be spent by the next page |
| Encrypt with a key drawn from the token | The client has the token |
| **A tag and a pad from the head key** | Chosen. It outlasts restarts, and is the same in a group. A plain or altered cursor is refused, so it cannot be found by halving |

**Cost.** A member with no current state cannot judge, so it refuses a limited token's transfers as `catching_up`, where it passes others' on. A masked answer
costs the token a second submission. A sealed cursor works only at the member that gave it.

**Tests.** The three in `tests/processes/limited_answers.rs`.
