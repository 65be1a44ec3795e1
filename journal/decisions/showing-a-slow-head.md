# Showing a slow head

## The problem

A model tester looped `pay`, and stopped one peer for 300 ms in every 320. The page of 0.9.0 stayed green, named nobody, and showed 1.7 ms while the median payment took 318.
Twelve seconds later nothing was left of it. Stops of 1.5 s flipped the page between green and a countdown to a close.

The page timed only transfers, and blamed only signatures. But `pay` reads first. That read waited out the stop, and the transfer then ran in the 20 ms in which the peer was awake.

The same tester found two other wrong answers. `/readyz` knew that a leaving member refuses transfers, and the headline did not, as each had its own rule.
And a firm that had left showed "424 signed" for a snapshot of the others, because the status fell back on the best certificate, which can come from the ledger.

## The wait

| Option | Why not, or why |
|---|---|
| Add reads to the same median | A payment has one slow read and several quick ones, so the median stays near 1 ms |
| Weigh each wait by its length | One pause of 1 s in ten seconds of steady traffic would make the "median" about 600 ms |
| All waiting time, divided by the transfers | Right for `pay`, and far too high for a client that mostly reads |
| Join the calls of one connection | A program that polls on a kept connection looks like one endless payment |
| **A read's median and a transfer's, added. Each read counts for the time since the one before** | Kept. It is the wait of a caller who comes at a random moment |

Only the last was built. The others were dropped on paper. These are from three lone members of an unoptimised build on two busy cores, one run each:

| Stops | The median `pay` command, ms | The page's wait, ms |
|---|---|---|
| None | 135 | 19 |
| 300 ms | 982 | 586 |
| 780 ms | 2,400 | 1,540 |

The command also has its own start and work, and makes more than two calls. On this build it met three stops, where the page counts two. A node cannot know how many calls its callers chain.

## The verdict

It is in `head`, so that the simulator runs it and a group's three nodes give one answer. It sends nothing and sets no timer, which leaves every simulated run as it was.
A round adds one push and one pop of a short queue, and the rest runs among the chores, at most every 10 ms. We did not time that.

| Question | Kept | Dropped |
|---|---|---|
| What is slow? | 200 ms beyond four round trips to the furthest peer | A fixed limit, which calls a head slow whose members are 200 ms apart. A multiple of the usual wait, which forgets a head that has always been slow |
| How does a member with no callers know? | From its idle pings, one every 4 s | From its peers' word, which needs a new message and may be a lie. From its rounds, which were quick in the tester's case |
| How does the stopped member know? | It wakes late | Its callers wait in the kernel, where it cannot time them |
| Who is named? | Those that the oldest unsaved round waited for, less their distance | Whoever seals last, as an honest member cannot seal while an earlier round is held up |
| How is flipping avoided? | Slow time fills a level that drains at a quarter of the clock's rate. The verdict holds from full until empty | One threshold on a recent share, which flips near that threshold |

**Wrong guesses.** We first let one delay count for 2 s at most. Pings every 4 s then met stops every 320 ms in two alternating phases, one late and one not, and an idle member's level never rose. The limit is now 3 s, against a full level of 4.

We first dated a slow spell by the verdict. So one that had been over for 17 s read "until 3 s ago". The member now says when the first and the last delay were.

**What a second model tester changed.** `/readyz` was first 503 during each stall of over a second, under a steady "Slow". With stops of 1.6 s it changed 24 times in 20 s, at all nodes together.
So a load balancer would have had no node for over a third of the time, though each would have taken the transfer. It now follows the headline. The price is that a lasting stall in a slow head shows there after 5 s, and not 1.

Blame went by a delay's weight alone. So on a busy machine, a member that woke a little late was named beside one that stopped for 1.5 s. It now goes by the length too.
A group whose followers or links were slow told its leader to check its own disk, and now names all three nodes and their links.

## The last hour

The node's server asks for the status every 5 s, and keeps 721 points. They have a route of their own, because an overview asks for up to 5,000 statuses every 2 s.
A disk would add a format and its failures for figures that Prometheus already keeps.

## What is left

- A group's new leader begins its verdict anew, so its page can read "Saving" for a few seconds in a slow head. That lasted 2 s after a hand-over, and after a kill.
- The distance inside a group is not allowed for. Nodes that were 80 ms apart made a head slow on a busy machine, and their firm was named.
- An idle member's pings meet a stop halfway on average, so it shows a shorter delay than a member with callers does.
