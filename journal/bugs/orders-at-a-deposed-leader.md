# Orders at a deposed leader

Found by a model tester, on real processes. Each took one cut or pause of a group's leader, and ended or amended the head against its operator's last word.

| How it showed | Cause | Fix |
|---|---|---|
| `take-back` got 200, and the approval stood | The old leader knew of no approval, so it logged nothing and needed no commit | Orders wait for a confirmed term, as reads do |
| An approval or `end` got 409, and took effect when that node next led | An image set those facts, and could not clear them | It now always has both. `NotEnding` is a new record |
| An order got 409, and had already taken effect | A seal carried it before its commit | A seal waits until the order is durable, at a lone node too |
| By reading: 409 for an order that a leader had committed | A node with no leader refused what it had passed on | That is now `not_ready`, and says that the order may hold |

**Cost.** Each such order takes one round trip to a follower more. One new kind of record.

**Tests.** `group_orders` in the simulator.
