# Clients stayed with a node that was cut off

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** Given all three URLs of a group, `follow` showed 1 payment of 6 for as long as its node was cut off from the others. `pay_all` stayed with a wallet that could not pay, while its partner could.

**Cause.** Only an error or silence moved a client on. A cut-off node gives 200s: empty pages, `unknown`, a wallet's `pending`.

**Fix.** All three clients move on after a node's answer that is neither final nor `pending`, after a wallet's report that is not final, and after a page that neither moves nor is caught up.

The first fix moved on after `pending` too, with a wait that kept doubling. A second model tester showed that a stall then led `deliver` back to a frozen node, for up to 10 s.
A node that is cut off cannot say `pending` to a resend, so the client now stays after that, and gives any other node the short first wait.

**Cost.** With several URLs, a transfer that takes over 150 ms is sent to the next node as well.

**Tests.** `useless_replies` in the server's scripted tests, and the files of that name beside the Python and TypeScript clients.
