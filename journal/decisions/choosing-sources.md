# Choosing whom to fetch from

## The problem

Catching up, filling in history and a follower's group each chose sources by rules of their own. Two faults came of that.

- Catching up left a source only when it failed. A liar that sent one true round every 2.8 s, against a time-out of 3, kept a member
  recovering until the head closed in that member's name. The scripts in `sim/tests/sim/sources.rs` show it under their mutant.
- An offer of history was decoded whole before any check. A few megabytes may unpack to 160, and those decoded to 750.

## A source that trickles

The options were weighed by looking for the liar's best answer to each. Only the last was built.

| Rule | The liar's answer |
|---|---|
| A shorter time-out | One round just within it. And an honest source on a slow link is never heard. |
| Keep the source with the best measured rate | Wait for one hiccup of the honest source, which is then never measured again. |
| Give every source equal time | None, but with 14 liars the honest source works a fifteenth of the time. And if only the liar still has the log, every trickle counts as progress, and the member never turns to a checkpoint. |
| **A source keeps its turn only while each reply is full and comes within 1 s** | Serve 4 MiB a second. |

An honest reply is always full, or ends at the target or with its sender's log. A short one is used, but does not clear the count of
failures that leads to a checkpoint. A slow one is used too, so a member on a slow link takes one reply from each source in turn.

The time-out used to double with each silence, so the sixth liar in a row had 96 s. It now doubles once for each pass over all sources.

Filling in history shares the chooser, and passes over slow sources. It takes turns anyway, and does not judge an offer's size: a liar can
still slow it, though not the head.

## An offer that unpacks to too much

| Option | Against |
|---|---|
| A lower limit | A true round of 16 full parts is 32 MiB of transfers, and more with its debits. An offer may need two. |
| A limit on the ratio of compression | A client can make true rounds that pack as well as any bomb. They could then never be filled in. |
| **Read it once a slice at a time, keeping only ids, and decode it only if it is this member's chain** | It is unpacked twice, as it already was to look for version 1. |

Ids do not cover witnesses and debits, so their numbers are held to the inputs'. What a liar can still pad is the events and certificates of
two rounds, each within one block of 16 MiB.
