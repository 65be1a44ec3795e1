# Which Raft library a group runs on

## The problem

A [group](../../docs/operate/groups.md) needs terms, elections and commitment. The simulator must run the same code, on virtual time and
from one seed. The member's log already exists, and a second one would double every write and sync.

## Options

| | `raft` 0.7.0 | `openraft` 0.10.2 |
|---|---|---|
| Shape | A state machine with no I/O | Tasks on an async runtime, which call your storage and network |
| Time and chance | Only in `tick`, which we never call | From the runtime, a trait with its own sleeps, clock and generator |
| Lines of source, its tests included | 10,700 | 81,200 |
| Crates in an empty project | 34 | 71 |
| CPU for that project's debug build | 56 s | 73 s |
| Upkeep | Last released in 2023 | Current |
| Needs `protoc` | No: a build dependency brings its own | No |

Both were built, but only `raft` was wired in, so there is no figure for speed. To run `openraft` in the simulator we would
have had to write a deterministic async runtime, for one component of a system that is otherwise plain function calls.
That decided it. Writing our own was the third option, and was not tried: the election and commit rules are where such
code goes wrong.

## What we use of it

Pre-vote, votes, the commit rule, and confirmed reads. The rest did not fit:

| Part | Instead | Why |
|---|---|---|
| Its time-outs | [Our own](group-time-outs.md), which call `campaign` | Its draw comes from the thread's generator, which no seed controls. And a closed link should start an election at once. |
| Its protobuf messages on the wire | Borsh, as on every other link | No protobuf decoder faces the network. |
| Its log | [Terms only](group-log.md) | One write, not two. |
| Membership changes | Three fixed seats, and names that are retired for good | A change needs a leader and a commit, and a node is replaced just when a restarted group may have neither. A new node in an old seat is the same as that node with an empty disk, which [the starting rule](group-rules.md) covers anyway. |

## Departures from its contract

A review counted eleven places that changed the library's fields, besides three broken rules. One rule is now kept: entries whose
data is gone are reported as compacted, where we had promised a fetch that never ended. The rest are in `consensus/library.rs`,
each with the reason that it is safe, and no other file can change the library's state. Holding every message for the disk, as the
contract asks, was not tried: a follower's slow sync would then delay reads and pre-votes, which promise nothing.

The first model checks had only an abstract Raft, so no departure was under them. Adding each departure to that model would have checked our
reading of the library, and not the library. So `consensus/model.rs` searches three real nodes. Two or three faults strike at any node and
any step, and each sync and delivery may come at any time. The library cannot be cloned, so every state is replayed, at about 2,000 a second.

| Search | States for one election |
|---|---|
| Each direction of a link is a step | 13,899. With one entry too, it had not ended after 100 s |
| **An answer that waits for no disk arrives in the same step** | 1,164 |

The price is that a late answer to a ping or a pre-vote is left to a unit test and the simulator. The tests search about 104,000 states, and
an ignored one 244,000 more. They found no fault, and find one when any of three rules is removed.

The library's age is its main risk. Only `crates/group/src/consensus`, about 900 lines, names it.
