# A member made of parts

## The problem

`Member` had 27 fields that every file could change, and 15 files did. Its life cycle was eleven flags spread over five
structs, and it asserted nothing. Whether a change was safe could only be told by reading all 5,000 lines. Four large
changes were about to land in it at once: marks, permanent history, groups, and judging transfers before they are streamed.
The simulator's mutants were patches with line numbers, so any move broke all of them, and each needed a build of its own.

## Options

None of these differ in speed, so they were weighed by reading, and only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| How parts reach each other | One context struct with everything; messages between parts; explicit arguments | Arguments. A context is the old struct under another name. Messages would have put a poll's delay into every step, and hidden the order of stages, which is where the safety is. |
| The circle between jobs, effects and parts | Boxed closures with downcast results; a leaf folder of jobs | The folder. A wrong downcast fails at run time, and the job bodies needed no part's state anyway. |
| The phase | One flat enum; flags | An enum, but `Closing` carries whether the member is caught up: a closing member still loads and fetches, to pay pages. Halting stays beside it, as it can happen in any phase and ends none. |
| Telling the ledger's part of a new best certificate | A call from the votes; pulling it | Pulling, by a call that is safe to repeat. The push was one of the circles. |
| Mutants | Patches; `cargo-mutants`; named points in the source | Named points behind a test-only feature. `cargo-mutants` changes every line blindly, at a build each, and we want one mutant for each *rule*. |

## What it gave

- The rewrite was meant to change no behaviour, and the scripted worlds and 8,000 seeds passed on the first run, with the new assertions on.
- All mutants now run from one build, among the usual tests. A test fails if a named point has no test.
- The four changes then landed within half an hour of each other. Their conflicts were almost all in `member.rs` and `report.rs`.

Writing the transitions down showed two holes that no seed had found. A checkpoint download that finished after the head
had settled would have reloaded the state under a settled member. And a peer could reset its allowance of fetches by
making a new link. Both are closed.

## The keeper and the voter

Groups then made one type serve a lone node, a leader and a follower. `is_follower` was read in ten files, a follower's source posed as
peer `me + 1`, and a group called 31 methods of its member beyond the four that any shell calls. A change of role had to reset each part by hand, and missed some: a new
leader kept the deadlines of owed proposals that it had worked out as a follower, with empty lanes.

| Option, weighed by reading | Against |
|---|---|
| Two types, which hand the state over at a change of role | Jobs in flight, and the count of log records, outlive the role. Both types would need all events. |
| A voter with lanes, votes, intake and links | A follower replays through the same uncertified rounds and certificates, and once the head has settled it answers clients from its own history. Those parts would exist twice. |
| **A keeper with all parts that both need, and a role: voter or follower** | `votes/` and the empty `links` stay with the keeper, though only the voter signs, holds and links. |

The voter is made anew for each term, and owns the lanes, the stalls, and every call that seals, signs or holds. The two macros that
stood in for methods are gone. A group now changes its member through `tell`, `keep_up`, `lead` and `follow`, and reads one `Outlook`.
Feeding a follower from its log moved into the member, which took five methods with it. Eight are left, though many of the others only became variants of `GroupNews`.

The simulator hashes every message with its time. For 300 lone seeds that hash was the same before and after the split. For groups it
changed, as it should: a new term now starts with no old stalls. Speed was not measured: the stages and their order are the same.

## Asserting the rules

Release builds asserted only bookkeeping. An assertion beside each rule would repeat the line above it, and be deleted with it. So
`rules.rs` watches the effects, keeps its own account of what is on disk, and shares no code with the votes.

That would have spoilt the mutants: a panic counts as caught, so they would no longer show that the simulator's audit sees the harm.
The assertions are therefore silent under a mutant, except in the tests that require each to fire.

One rule was left out on purpose. "No signature after a close" is false as seen from outside, since a greeting sends old signatures again.

## What is still not good

The voter's methods take the whole keeper.

## Names that changed

Each name that had two meanings stayed with the one that is stored, or that users type. Older entries here use the old names.

| Was also called | Now |
|---|---|
| Part | Parcel: what a member seals into a round |
| Mark | Memo: what a wallet writes into a reference |
| Follower | Subscriber: a client of a stream, or of the ledger's views |
| `Archive` | `Database`: a node's log, history and checkpoints |
| `Outbox` | The replica's `Dispatch`, and the driver's `SendQueue` |
