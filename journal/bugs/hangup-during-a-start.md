# A SIGHUP just after a start ended a service

**Found by** a model tester, reading the code.

**How it showed.** A node, wallet, watchtower or ledger that was still reading its files died of the signal. A ledger without TLS did so at any time.

**Cause.** The handler was set with the first thing to reload, inside the runtime.

**Fix.** Each service listens before it reads any file, on a thread of its own. A reload that is listed after a SIGHUP runs at once, so an early one is not lost.
Only the few milliseconds before the arguments are parsed are left. **Cost:** a ledger no longer ends with its terminal.

**Test.** `a_hangup_ends_no_service_that_is_still_reading_its_files`.
