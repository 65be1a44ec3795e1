# Tries may have fed a gateway's overload

Found by a model developer, in one run of the checker on a crowded machine.

**How it showed.** The process that ran all proxies lagged by 10 s and more. Every node timed out at the ledger, and the run never recovered.

**Likely cause.** Late replies set off scouts and repeated probes, at a pace that went by the block time and never fell. We did not reproduce the collapse, but counted each node's new connections a second behind a slow relay, with blocks of 200 ms, in one run each.

| Replies are late by | Scouts alone | With repeated probes | With this fix |
|---|---|---|---|
| 2 s | 48 | 67 | 8 |
| 10 s | 39 | 39 | 6 |

**Fix.** A probe is late only after twice the time that the last took. After 24 repeats, one leaves each block. After 40 scouts in vain, they leave four times a second, or once a block if that is more often.
Blocks of 2 s or more keep their eight scouts, as fewer would let [a round robin](a-round-robin-kept-a-guard-blind.md) blind a guard.

**Cost.** With shorter blocks, a guard that has been blind for five of them takes longer to find the one sound gateway of many.

**Test.** `a_slow_gateway_gets_no_repeats_and_a_silent_one_soon_only_one_a_block`, written with the fix. The scouts' later pace has none.

**Half undone.** A model that read the change saw that its cost breaks the bound of three blocks, on which exits rest. That is worse than an overload that we could not reproduce, so scouts have their old pace again, and only probes slow down. The table's last column no longer holds.
