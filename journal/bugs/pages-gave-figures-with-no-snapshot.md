# Pages gave figures and advice that the node had no ground for

**Found by** a model tester, on real processes and in a browser.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| A joiner, or a node on a new disk, had an old deposit in transit, and "If I left now 0" | It counted by the ledger's old certificate | The status has `has_no_snapshot`, and those figures are then not known. A joiner is due no history yet | `on_a_new_disk_with_its_peers_away_it_gives_no_figures`, with its mutant |
| A node with a full disk showed a calm "Settled" without the final snapshot, and its reads blamed a peer | No obstacle stood for that | It names its disk, raises an alarm, and blames nobody | `a_settled_node_whose_disk_fails_raises_an_alarm`, for the alarm only |
| A firm that had left was told both to stop its node and to keep it running | The countdown had one text for all | It goes by membership | `a_firm_that_may_stop_its_node_is_not_told_to_keep_it_running` |

The fixes cost nothing.
