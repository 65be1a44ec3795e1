# Clients stayed with a node that was cut off

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** Given all three URLs of a group, `follow` showed 1 payment of 6 for as long as its node was cut off from the others. `pay_all` stayed with a wallet that could not pay, while its partner could.

**Cause.** Only an error or silence moved a client on. A cut-off node gives 200s: empty pages, `unknown`, `pending`.

**Fix.** All three clients move on after an answer that is not final, and after a page that neither moves nor is caught up.

Staying after `pending` at a node that is saving was the first plan. A client cannot tell that without asking for a status, and a resend elsewhere is always safe, so it moves on then too.

**Cost.** With several URLs, a transfer that takes over 150 ms is sent to the next node as well.

**Tests.** `useless_replies` in the server's scripted tests, and the files of that name beside the Python and TypeScript clients.
