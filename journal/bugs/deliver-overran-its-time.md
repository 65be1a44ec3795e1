# `deliver` took up to 50 s with a time-out of 2

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** With its nodes frozen, in Python and TypeScript.

**Cause.** The deadline was checked between requests, and each request had 30 s of its own.

**Fix.** The deadline goes down to each attempt, with a second's grace for an answer that a node gives just then. The wallet service's calls had the same mistake.
Each batch of `pay_all` gets that second, so a short time-out still hands over every order. If the last try fails, the reports of the one before are returned.

A second model tester held Python past its deadline with headers that trickle in, as the HTTP library's time-out is for each read. The deadline now sits under the reply's buffer.

**Tests.** "A call's own time-out ends its wait for frozen nodes", for each client.
