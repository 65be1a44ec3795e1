# Some troubles were easy to miss, and the overview could not read 0.7.0

**Found by** a model tester, in a browser on real processes.

| It showed as | Cause | Fix |
|---|---|---|
| "Recovering" in amber, for a node that would never close without an order | The hold was an aside | It is an alarm, which names `headwater close` |
| A green page, while an amendment waited for this member | The same | An alarm |
| A bare "Stalled", for a watchtower with no fuel | The headline had only alarms and members | With neither, it has the obstacle |
| The overview called a sound node of 0.7.0 down | `records_left` had no default | It has one |

**Tests.** In `tests/monitoring`, "a close that needs an order…" and "a firm that has left…". In the API's crate, `old_status`.
