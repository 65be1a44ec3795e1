# Clients and wallets stayed at a bad node or connection

Found by model testers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A wallet with one member waited for ever on a dead WebSocket, or at a cut-off node behind a balancer | It watched for progress only if it had another member | A stream that owes answers and gives none for 5 to 10 s is opened again. So is one that says `stalled` while the status says `saving` | `wallet::dead_streams` |
| A client with one URL stayed at a cut-off node | It kept its connections | Leaving a node also leaves its connections | `test_one_url_is_tried_on_a_new_connection`, and its like in TypeScript |
| Threads that shared a client sent each retry to the cut-off node | "Move on" meant the node after the current one, which others had made the good one. Any late reply also made its node current | A call leaves the node that it used. Only a fail-over makes a node current | One in each of the three libraries |
| Python never got 10,000 orders through 2 Mbit/s | A time-out in sending has another type of error, so patience never doubled | A try is slow by the clock. That alone failed, as the 30 s were over before patience had grown enough. So it also starts from the request's length | `test_a_request_that_is_still_being_sent_counts_as_slow` |
| Rust calls with a deadline of 2 s took 32 s | Only `deliver` held its requests to it | `Nodes::until` | `calls_to_a_frozen_server_end_a_second_after_their_deadline` |

A wallet with one member could also reconnect whenever that is not saving, as one with several does. That was not taken: through a long stall it would send all open transfers again every 2 s.

**Cost.** While a node's answers lead nowhere, a client replaces its connections to it once a second.
