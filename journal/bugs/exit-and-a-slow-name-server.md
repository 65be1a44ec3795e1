# `exit` never started where a look-up took over 10 s

**Found by** a model tester, on real processes, with a dead first name server and two search domains.

**How it showed.** Each run ended after 10 s with "cannot reach the main ledger". No contest came, and a saved payment was lost.

**Cause.** The first look-up counts against the time to connect, and `exit` gave up at its first error. The answer came 5 s later, when the process and its memory of names were gone.

**Fix.** If the first request gets no answer, `exit` waits for the look-ups that are under way, and asks again once a new name is found. A mistyped name or a closed port still fails, and a URL that works waits for no other.
A longer time to connect was not chosen, as every dead address would then cost that much.

**Test.** `a_first_request_outlasts_a_slow_look_up_and_ends_if_that_fails` covers the waiting. That `exit` uses it was shown only by the tester's script, which needs a name server of its own. **Cost:** with a dead name server, the error comes only when the system gives up.

A model tester then found the same in `deposit --recover`. It and `claim` now wait likewise. Only the tester's script shows that, for `--recover`. Commands that ask a node first still give up after 10 s.
