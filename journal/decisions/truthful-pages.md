# Pages that say what is so

## The problem

Someone paused one of four members and ran `headwater pay`. The command must first read the payer's entries, and a read needs every peer's pong.
It failed after 5 s and named all three peers, while every page said "Saving": only transfers counted as work, and the error fell back to
all peers when it knew of no debt. Other trials found a countdown that ignored the peers', and alarms that showed only in a card or not at all.

The choices below were reasoned, and then tried in Chromium on real processes (`tests/monitoring/troubles.test.js`). No loser was built.

## A waiting read

| Option | Result |
|---|---|
| Count a read as work while it waits | Only this member sees the stall, and it ends with the read, after 5 s. |
| Ping faster, and drop the link | Every page says "out of reach" after some seconds, but nothing counts down. A head whose payers all read first would never close by itself. |
| **Start a round, as a transfer would** | Every member finds the same debt at first hand. A silent watchtower, or a peer's cut-off leader, is found by the means that rounds have. |

A peer could seal and still withhold its pongs, so an unanswered ping is also a debt of its own, until the peer answers.

The price: one read during a peer's outage starts the countdown, where an idle head used to wait for ever. The head still closes only if that
peer stays silent for the whole stall limit. A member with a watchtower or a group needs no peer for a read, and starts nothing.

## One wording

The page, the overview and `headwater status` each had their own rules for what is wrong, and the overview's lacked most. The rules are now in
`crates/api/src/summary`, and the page shows the node's words. Keeping them in JavaScript would have left the two commands with a copy.

## Who closed

The ledger checks that a member signed a `Close`, and keeps no name. Adding one would change its state and its view, and still give no reason.
So each member tells its peers why it closed. That is only its word, and a watchtower or `headwater exit` says nothing.
The page then says that nobody has owned to the close, and guesses no name.

At first the reason was only in memory. Once the closer restarted, or its group changed leader, every member's page lost it, as a new link replaces what a peer has said.
It is now a record of its own, just before `Closing`. A field in `Closing` would have changed a record that 0.4.0 and 0.5.0 wrote.
A deposed leader can take back a close whose reason is already logged, so a reason counts only with a `Closing`, and each later close logs its own.

## A lost ledger

When the ledger is down nobody holds, so each member saw all its peers owing a hold, and named them. A member without its lease now names only peers with no link.
That changes what it shows, and not when it closes.

## A payment that gives up

Only a read's error named the silent member. With `--id` or `--csv`, or at a group, whose reads need no peer, the command said just that the head was not saving.
Carrying names in `pending` would have changed the answers that programs parse. So a command that fails asks for the status once, and prints its headline if the head is held up.
