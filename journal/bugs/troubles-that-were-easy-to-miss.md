# Some troubles were easy to miss, and the overview could not read 0.7.0

**Found by** a model tester, in a browser on real processes.

| It showed as | Cause | Fix |
|---|---|---|
| "Recovering" in amber, for a node that would never close without an order | The hold was an aside | It is an alarm, which names `headwater close` |
| A green page, while an amendment waited for this member | The same | An alarm |
| A bare "Stalled", for a watchtower with no fuel | The headline had only alarms and members | With neither, it has the obstacle |
| Nothing, when a peer proposed to end the head or approved another manifest | The status had only this member's own proposals | It has the peers' |
| "Pay this member's fuel key", with no address | | It has the address. It still names no amount, which depends on how long the fuel is to last. |
| The overview called a sound node of 0.7.0 down | `records_left` had no default | It has one |

**Tests.** `closes.test.js` and `amendments.test.js` in `tests/monitoring`, and those of the overview's `row.rs`.
