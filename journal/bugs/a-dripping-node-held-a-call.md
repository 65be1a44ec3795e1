# A node that dripped its reply kept a call from the other nodes

**Found by** a model tester, with a first URL that sent blanks at 20 kB/s, or froze after 600 kB. In Python and TypeScript, two calls of `deliver` were both `undecided`, and never asked the honest second URL.

**Cause.** [The fix for thin links](clients-threw-work-away.md) let a reply earn time as it arrives. These libraries ask one node at a time, so the others waited for as long. At its deadline `deliver` then returned without leaving the node.

**Fix.** With several URLs, a try ends with its patience. A reply that was still arriving earns all nodes another try with twice the patience, also past the client's time-out. Reading for the same mistake found three more:

- A read waited out `rate_limited` at the node that said it. It now asks the next.
- An undecided `deliver`, and an unproven `submit` or `lookup`, left the next call at the same node.
- The first version of this fix let a quick liar end each try for a long round, with a refusal or false bytes. A false round is now passed over, and so is a refusal while another node is sending the round.

A smaller bound for each route would not do: a round may be 128 MiB, which is over two hours of drip.

**Cost.** With n URLs on one thin link, a long reply takes up to 2n + 1 times as long, as broken tries are thrown away. One URL pays nothing. Asking nodes side by side would waste less, but needs threads in Python. If no other node answers, a drip holds a call with no deadline until it passes the reply's bound.

**Test.** `test_holding_nodes.py` and `holding-nodes.test.js`.
