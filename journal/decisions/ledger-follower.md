# Following the ledger

## The problem

Release 0.4 had three followers: the node's, the watchtower's (shared with `exit` and `claim`), and a loop in `deposit`.
Each believed something different, and each of these was shown with real processes behind a relay:

| The URL, for a moment | What happened | The wrong belief |
|---|---|---|
| Answered, but with the same tip | A payment was `saved` after the head had settled | An answer is a recent answer |
| Led to a copy 15 blocks behind | The head closed for everyone | A final block that the endpoint lacks was erased |
| Led to another ledger | `deposit --id` deposited twice; a watchtower and `exit` quit | Checking the id once is enough, and a wrong id is permanent |

A fourth was only reasoned: `CLOCK_BOOTTIME` stands still while a virtual machine is paused, so a lease outlives the pause.
All four are one mistake: treating what an endpoint says as a fact about the ledger.

## What tells a reply's age

| Option | Verdict |
|---|---|
| The tip's height | No. A rollback with a short fork lowers it, so "lower" would be both lag and truth. |
| A time in each block | The best, as it would also catch an endpoint that moves but lags. Our ledger has none, and it would make saving depend on synchronized clocks. Not built. |
| The final height | Chosen. It never falls, and it differs as soon as an endpoint is one block behind. |

Finality is broken only if a reply that is *not behind* has another block at a final height. Comparing against the
endpoint's tip would not do: one that got stuck on a fork before a rollback has another block at that height, and is
merely late. `a_lagging_or_foreign_endpoint_proves_nothing` has that case.

With several URLs, a slow reply can answer a query that named an older final block, and so says nothing about the newest.
Taking it would hide a broken finality for good. It is dropped, which costs at most one block.

## Which ledger answered

Views always named the ledger. Look-ups such as `/v1/deposits/ID` did not, and their `null` is what made a deposit look lost.

| Option | Why not |
|---|---|
| Ask `/v1/info` before and after | Three requests, and a balancer can still send the middle one elsewhere. |
| A response header | The first relay that we tested with forwards only bodies. |
| The id in the request, checked by the server | An older or foreign server ignores it, and a cache can pair it with an old reply. |
| **The id and final height at the start of the body** | Chosen. It is asked for with `?stamp`, so the documented replies stay as they were. |

The client keeps the highest final height that it has seen and refuses anything lower. So "the transfer expired" and
"no such deposit" can no longer come from two moments in the wrong order. The floor is read before the request is
sent. Read afterwards, every slow reply at a block boundary would look like lag.

## The lease

It is renewed only by a tip that is new to the follower, from an endpoint that showed another tip before. Each half is needed:
two stuck endpoints on different forks would otherwise take turns, and a restart or a second URL would make any old tip look new.
It counts from when the query was sent, by whichever clock has run further.

The price was up to one block time with no holds after each start, where 0.4 had none. We first accepted that, as
keeping the lease seemed to need a clock that can be trusted across a reboot. Tests with 200 ms blocks hid the cost.
With 20 s blocks, a kill of all members stalled the head for 7 to 8 s where it had taken 1, and an empty disk for 10 to 17 s.

So the lease is now written to a file at each block, with the kernel's boot id, and is taken up only within the same
boot. There both clocks still mean what they did, and the restarted process knows no more than one that never stopped.
Trusting the wall clock across a reboot was turned down: a machine with no clock chip starts at the time that it
stopped. A reboot or an empty disk still costs up to a block. A group hides that, as its other nodes keep their own leases.

A ledger that makes no block for 5 block times now stalls every head, though it answers. That is intended: it cannot be
told from a stuck endpoint.

## Several URLs

Failing over on errors would never leave an endpoint that is stuck, or that moves but lags. So all are polled at once, at one
request a block each, and disputes go to all, each through a queue of its own. A command's *first* offer goes to one URL only:
a refusal lets `deposit` forget the transfer, which is safe only if no other endpoint has it.

## What is left

One URL that replayed old blocks renewed the lease. Views now [tell their tip's age](../bugs/lease-from-old-blocks.md), which also
replaced the rule of two tips above.

## How it is checked

The simulator's random worlds have stuck, lagging and foreign endpoints and a frozen boot clock. Each rule also has a mutant and a
script in `crates/sim/tests/sim/endpoints.rs`. After this change the search for seeds that catch `no-lease` and `forget-closing` took
minutes, so those two got scripts instead. We did not find out why.
