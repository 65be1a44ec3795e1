# Readers of feeds, statements, and a balance with no peer

## The problem

One run of 0.7.0 on a loaded machine showed three costs. A hundred idle readers took 1.3 cores, as each decoded every new round. Sixteen who were behind each read at 0.71 of
the head's pace, and so never caught up. A statement of the last 0.3 s took 21 s in a head that was 100 s old, as it summed from snapshot 1.

We first thought that history lacked an index by address. It has had one since 0.5.0.

## Measuring

`scripts/measure-readers` sends 20,000 transfers a second through two members. All figures are single runs on a busy Zen 5 machine, so they show sizes and no more.
**The effect on the main job's p99 has not been measured on a quiet machine.** Here it was 36 ms before the readers and 43 ms with them. Their share of a core is unchanged.

| Build | Cores | 1,000 idle readers cost | 16 behind, addresses ranked 33 to 48 | The 16 busiest addresses |
|---|---|---|---|---|
| One scan for idle readers, and only the party's transfers decoded | 3 | 0.08 core | The slowest 1.0 times real time; 875 items/s in all | |
| And short turns | 3 | 0.03 | 1.8 times; 3,063 | 0.4 times; 7,712 |
| The same | 32 | 0.05 | 5.8 times; 4,177 | 0.6 times; 9,451 |

## Idle readers

One task turns each new round into the index's hashes, and wakes the readers whose hash is among them. It loops over all readers at each look, which is simpler than a table of them, and cheap at these numbers.

## Readers who are behind

We guessed that decoding was the cost, and made a reader search a slice's bytes for its key first. That alone gained little, because each item still cost a block of 128 KiB to be read, hashed and unpacked.
At about 0.2 ms a block, the readers' 0.16 core buys 800 blocks a second. Sixteen readers at five times real time would need 3,600.

So they must share blocks. A turn now ends after six blocks that were not in memory, and a page takes many turns. Whoever follows reads from memory until it is at the front, so
readers who start near each other stay together. The cache grew from 16 blocks to 128 for this, which is 16 MiB once old history is read.

Readers at places far apart still share those 800 blocks. The busiest addresses are bound by the cost of each item, about 17 µs. Only a larger share of the cores would help either.

## Statements

The opening balance is now counted from the nearer end: from snapshot 1, or back from the member's last saved balance through its feed. The member's word was already taken that no movement is left out, so this trusts it no further.

We did not build kept balances. Sums in the index would need wider hashes, as two addresses that share one would get wrong balances, and would cost every transfer some work. So a period in the middle of a long history still reads
the address's feed from there on.

Each line of the period is checked against a certificate, and a header ties payers only to its whole round. Eight stretches of rounds are now fetched and checked at once, and the member copies their bytes without decoding them.
Statements of 267 and 218 lines took 0.26 s at 1,500 transfers a second, in a head 20 minutes old, and 1.4 s at 20,000. **So 10,000 lines take 10 to 65 s, by extrapolation, and the aim of 1 s is missed.**
It needs a header that can prove one transfer's payers.

## A balance with no peer

The member has only its newest state, which may include rounds that are never saved. It gives the balance there with that header's hash, and the server takes the unsaved rounds back out, from the log.
The first version sent that as an ordinary read, and tripped the member's own rule that a read shows a saved snapshot. It is now a reply of another kind, and the rule stands.

## Since then

[Statements](statements.md) has the later work on statements, and on readers who are behind.
