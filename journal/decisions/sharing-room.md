# Sharing the room for entries and withdrawals

**Problem.** Both limits went to whoever came first. One client split its money into entries of 1 until the head held
`max_entries`, and no firm could then make change. One firm with 5,000 withdrawals kept another's single one off the unpaid
list for 81 blocks. Members could each ration their own clients, but a firm that wants the room would not. So it had to be a
rule of execution, and the only party that execution can name is the lane: addresses cost nothing.

Only the chosen rules were built. The others were reasoned, and dropped for the counter-examples below.

## Entries

| Option | Why not |
|---|---|
| Each lane gets 1/n | A head of 16 with one busy firm could use 6% of its limit. |
| Reserved slices, and the rest first come | An honest firm that is already past its slice is blocked by dust just as before. |
| Count what each lane has added, less what it has merged | Payers add and merchants merge, so a payer's count grows for ever while the state stays level. |
| Charge every output to its lane | Transfers that add nothing must always pass. One lane could then take over another's entries, which empties that lane's slice for it to fill again, without bound. |
| **Charge only added entries; the others inherit an input's charge** | Chosen. A lane's count rises only by its own additions, and the counts add up to the state. |

Past its slice a lane may have 16 entries for each that is free, as network switches share a buffer among queues. The heaviest
user is refused first, and leaves room behind it. Alone, that lets a few greedy lanes shrink the rest by 17 times each, so
the slices stay as a floor.

The first slices were a quarter of the limit in all. A lone lane then reaches about 72%, and a head with 20 million of the
default 25 million entries would have stopped working. With a sixteenth, one client of three members got 451,503 of 500,000
entries, and another firm then paid with change and withdrew.

A slice is granted even past `max_entries`. Entries from before the upgrade and from deposits are charged to nobody, so
without that a head that was already full would stay blocked, and anyone could block one by depositing.

The charge costs no memory, as it took the place of an entry's padding.

## Withdrawals

The list drains almost all at once, and whoever is first in that round takes what is not reserved. A threshold like the one
for entries therefore never evens out. Execution also cannot see demand: a member answers a refused withdrawal itself, and
it reaches no round. What execution can see is use, so a lane's reservation grows with its recent withdrawals.

| Turn of the list, with 3 members | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| A lane that always comes first | 54 | 49 | 39 | 38 |
| A second busy lane, whose share is 21 | 5 | 10 | 20 | 21 |

Against the firm with 5,000, the other's withdrawal is now saved at the first try.

- Reserving the full share for any lane that had withdrawn lately was simpler. But 15 firms that each withdraw now and then
  would hold a busy one to 4 of 64.
- Reservations would have made a valid transfer with 64 withdrawals impossible. It passes if no lane has withdrawn for 30
  blocks. The price is that one firm can take one whole turn of a quiet head, once.

## Judging before streaming

A member judges its clients' transfers with the same two functions that execution calls, against the state and the spends and
outputs of its own unexecuted lane. The trap was the height. An idle head runs no rounds, so its height lags, and a transfer
that is valid from the present block would have been refused for ever. One that has expired only by the member's own height
needs a round to prove it. So a transfer passes if it is valid at any height between the two.
