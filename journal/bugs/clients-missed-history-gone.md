# The clients resent after `history_gone`, and never asked the node that knew

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** The first URL had deleted the history, and the second would have said `saved`. `deliver` resent to the first until its time was up. TypeScript dropped the code.

**Cause.** It was treated as any `unknown`. And `pruned`, being a 4xx, counted as the request's own fault, so no other node was asked.

**Fix.** Both rank between a server's error and the request's. So each URL is tried, `not_here_yet` from any of them outranks "gone", and a dead one does not block it. A silent one gets 6 s, as it may be waiting for its object store.

**Tests.** "History is gone only once each node has been tried", for each of the three clients.
