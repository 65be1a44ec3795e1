# A member that holds the ledger height back

## The problem

A round had the lowest final height in its seals. A member that froze its height got a transfer saved 95 blocks after its expiry.
Honest members then stopped streaming such transfers, and made the lag a debt. The liar could still put one in its own lane, until the
stall closed the head.

## Options

All were reasoned.

1. **Refuse to sign such a round.** A round cannot be replaced. An honest member that seals, and is then cut off for a minute, looks exactly
   like the liar, so that would end its head.
2. **Members promise their heights before they seal.** The liar goes quiet, and later shows a seal that it says is old. The same again.
3. **Skip late transfers by the highest seal, and leave the height alone.** A liar with a high seal could then have any transfer skipped.
4. **A round's height is at most 10 below its highest seal.** Chosen. A member runs a round only once that height is final for it too, so a
   false high seal expires nothing. It stops the head in its author's name, as its silence would.

A low seal now only delays events and expiry by 10 blocks, so the debt for a lagging height went, with the rounds that it started. A member
that is truly over 10 blocks behind no longer signs. With a stuck URL it had no lease, so it held nothing before either.

## What stays

A liar can let honest members seal a round and keep its own seal back. The round keeps the height at which they sealed. That wait is a
stall in the liar's name, and nothing is saved during it.

## Across the upgrade

Stored and fetched rounds keep their header's height, so the format's version stays. That left one case: a round whose seals are over 10
blocks apart, which one member ran before the upgrade and another only after it. They would sign different headers, and the head would close.
We first only warned of it in the changelog, which is no fix.

| Option | |
|---|---|
| A member notices that its own seal is from 0.5.0, as it can work out that salt | It cannot tell the same of the others' seals, so members would still differ. |
| Version 3 of the seal | A migration and new vectors, for one bit. |
| **A new seal's salt ends in four fixed bytes, and only such a seal lifts the height** | Chosen. A round of old seals comes out as 0.5.0 ran it. One with a new seal never ran there. |

A liar gains nothing by an old salt, as one honest seal sets the bound. Each salt keeps 96 secret bits, and a round has at least two.
